//! Keeping a standby's key to one server, since a busy judge guarantees a key only one server's rate of moves.
//!
//! Who names the key proves nothing, for any stranger can. So a standby that its server has named *pledges*
//! itself, by naming that server in return. Only the key's holder can do that, and it gives the server a say
//! in nothing, since a standby's key sells no answers. A pledge binds for as long as its server names the key.

use std::time::Duration;

use anyhow::{anyhow, ensure};
use tollgate_client::Party;
use tollgate_protocol::{AccountView, PartyKey, Transaction};

const POLL: Duration = Duration::from_secs(2);

/// Refuses a key that is at work for another server, or is itself one.
pub async fn check(standby: &Party, server: PartyKey) -> anyhow::Result<()> {
    let Some(own) = standby.client().account(standby.key()).await else { return Ok(()) };
    ensure!(!sells(&own), "this key is a server's; give the standby a key of its own");
    rival(standby, &own, server).await.map_or(Ok(()), Err)
}

/// Pledges the key to `server` whenever that names it. Returns only if another standby has been first.
pub async fn keep(standby: &Party, server: PartyKey) -> anyhow::Error {
    loop {
        if is_named_by(standby, server).await
            && let Some(own) = standby.client().account(standby.key()).await
            && own.standby != Some(server)
            && !sells(&own)
        {
            if let Some(error) = rival(standby, &own, server).await {
                return error;
            }
            // Of two standbys that have read this version, the judge takes one.
            let version = own.standby_version.saturating_add(1);
            _ = standby.transact(Transaction::NameStandby { version, standby: Some(server) }).await;
        }
        tokio::time::sleep(POLL).await;
    }
}

async fn rival(standby: &Party, own: &AccountView, server: PartyKey) -> Option<anyhow::Error> {
    let other = own.standby.filter(|&other| other != server)?;
    is_named_by(standby, other).await.then(|| {
        anyhow!(
            "this key stands by for server {other}, and a busy judge guarantees a key only one \
             server's rate of moves; give each standby a key of its own"
        )
    })
}

async fn is_named_by(standby: &Party, server: PartyKey) -> bool {
    standby.client().account(server).await.is_some_and(|it| it.standby == Some(standby.key()))
}

fn sells(account: &AccountView) -> bool {
    account.offer.is_some() || account.obligations.iter().any(|it| it.answers > 0)
}
