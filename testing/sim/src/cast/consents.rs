//! Giving the consent that a party needs, and taking it back.

use futures::future::try_join_all;
use tollgate_client::Party;
use tollgate_protocol::{Identity, Refusal};

use super::Actor;
use crate::checks::require;
use crate::scenario::{Consent, Consents};
use crate::world::Node;

impl Actor {
    /// Returns once it has been given for good.
    pub(super) async fn vary_consent(&self, operator: &Party, consents: &Consents) {
        let Consents { consent, spells_ms } = consents;
        let mut clock = operator.client().clock();
        for (&spell_ms, is_given) in
            spells_ms.iter().flatten().zip([false, true].into_iter().cycle())
        {
            let parties = self.world.scenario.parties().iter();
            let set = |party| self.set_consent(operator, *consent, party, is_given);
            let outcome = try_join_all(parties.map(set)).await;
            {
                let story = &mut self.world.history.lock().story;
                require!(story, Progress, outcome.is_ok(), "{outcome:?}");
                story.tell(format_args!("{consent:?} is given: {is_given}"));
                story.count(match consent {
                    Consent::Admission => "changes of admission",
                    Consent::Permit => "changes of permit",
                    Consent::Naming { .. } => "changes of standby",
                });
            }
            let ends_at = operator.client().now().after(spell_ms);
            _ = clock.wait_for(|&now| now >= ends_at).await;
        }
    }

    async fn set_consent(
        &self,
        operator: &Party,
        consent: Consent,
        (node, identity): &(Node, Identity),
        is_given: bool,
    ) -> Result<(), Refusal> {
        let is_watcher = Node::WATCHERS.contains(node);
        match (consent, *node) {
            (Consent::Admission, _) if is_watcher => operator.admit(identity.key(), is_given).await,
            (Consent::Permit, _) if is_watcher => {
                operator.permit(identity.key(), is_given).await?;
                operator.admit(identity.key(), is_given).await
            }
            (Consent::Naming { is_admitted }, Node::STANDBY) => {
                operator.admit(identity.key(), is_admitted).await
            }
            (Consent::Naming { .. }, Node::SERVER | Node::CHEATER) => {
                let standby = self.world.scenario.identities(Node::STANDBY)[0].key();
                let owner = operator.client().party(identity.clone());
                owner.name_standby(is_given.then_some(standby)).await
            }
            _ => Ok(()),
        }
    }
}
