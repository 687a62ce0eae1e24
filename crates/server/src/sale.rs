//! One order, from its admission to its receipt.

use std::sync::Arc;
use std::time::Duration;

use futures::future::join;
use tokio::sync::{SemaphorePermit, mpsc, watch};
use tokio::time::{Instant, timeout};
use tollgate_protocol::{
    AnswerId, CHUNK_TOKENS, Claim, Credits, Decline, Delivery, Excerpt, Fund, Funds, Lengths,
    Order, PartyKey, Receipt, Refusal, Side, Signed, Token, Transcript,
};
use tollgate_rules::Quote;

use crate::exposure::Risk;
use crate::filing::file;
use crate::provider::OpenProvider;
use crate::server::Shared;
use crate::{Finished, Job, Progress};

pub const BUSY: Decline = Decline::Busy { retry_after_ms: 250 };

/// Stake comes free only as answers are settled.
const SHORT_OF_STAKE: Decline = Decline::Busy { retry_after_ms: 5000 };
/// The log time that an order must leave for its claim to reach the judge.
const FILING_MS: u64 = 10_000;
/// How long an order waits for the advocate to catch up.
const ADVOCATE_PATIENCE: Duration = Duration::from_secs(1);
/// How long an order waits for the judge to say what its user can pay.
const JUDGE_PATIENCE: Duration = Duration::from_secs(3);
/// How much of its output a run has room for from the start. A chat's length limit is the whole
/// context by default, so setting all of that aside would turn buyers away from an empty server.
const ASSURED_TOKENS: u32 = 512;

pub struct Sale {
    pub shared: Arc<Shared>,
    pub id: AnswerId,
    pub order: Signed<Order>,
    pub prompt: Arc<[Token]>,
    pub sender: watch::Sender<Vec<Delivery>>,
}

/// What a sale has taken from the user's balance and the provider's stake, and run for nothing.
#[derive(Default)]
struct Cost {
    price: Credits,
    collateral: Credits,
    unpaid_tokens: u64,
}

impl Sale {
    pub async fn make(self) {
        let last = self.serve().await.map_or_else(Delivery::Declined, Delivery::Receipt);
        self.shared.forget(self.id, self.order.body.server);
        self.sender.send_modify(|deliveries| deliveries.push(last));
    }

    async fn serve(&self) -> Result<Signed<Receipt>, Decline> {
        let order = &self.order.body;
        let longest = Lengths { prompt: order.task.prompt_len, output: order.task.max_tokens };
        let tokens = u64::from(longest.prompt + longest.output);
        let risk = Risk { user: self.order.signer, price: order.tariff.price(longest), tokens };
        let collateral = self.collateral(longest);
        self.check_time(longest)?;
        // Defence comes first: a forfeit costs a hundred times what a sale earns.
        timeout(ADVOCATE_PATIENCE, self.shared.config.advocate.idle()).await.map_err(|_| BUSY)?;
        self.reserve(risk, collateral).await?;

        let mut cost = Cost::default();
        let result = self.run_and_claim(&mut cost).await;
        self.shared.exposures.lock().release(risk, cost.price, cost.unpaid_tokens, Instant::now());
        self.provider().stake.lock().release(collateral, cost.collateral);
        result
    }

    fn check_time(&self, longest: Lengths) -> Result<(), Decline> {
        let config = &self.shared.config;
        // A challenger's work is that of making the output a token at a time, as a sale does.
        let needed_ms = FILING_MS + config.manifest.floor.work(Side::Challenger, longest, 0).ms();
        if self.order.body.expires_at.since(config.client.now()) < needed_ms {
            return Err(Decline::Expiring { needed_ms });
        }
        Ok(())
    }

    /// Sets aside the most that the claim can take, asking the judge only where in doubt.
    async fn reserve(&self, risk: Risk, collateral: Credits) -> Result<(), Decline> {
        let (exposures, stake) = (&self.shared.exposures, &self.provider().stake);
        let (reading, estimate) =
            (exposures.lock().poll_reading(risk, Instant::now()), *stake.lock());
        let read_balance = async {
            if let Some(asked) = reading {
                let balance = self.funds(risk.user).await.balance;
                exposures.lock().handle_reading(risk.user, asked, balance, Instant::now());
            }
        };
        let read_stake = async {
            if !estimate.covers(collateral) {
                let free = self.funds(self.order.body.server).await.stake;
                stake.lock().handle_reading(estimate.mark(), free);
            }
        };
        if reading.is_some() || !estimate.covers(collateral) {
            // In a queue, every reading would be given up on just as the judge came to it.
            let _place = self.shared.readings.try_acquire().map_err(|_| BUSY)?;
            timeout(JUDGE_PATIENCE, join(read_balance, read_stake)).await.map_err(|_| BUSY)?;
        }

        let (mut exposures, mut stake) = (exposures.lock(), stake.lock());
        exposures.reserve(risk, Instant::now())?;
        if !stake.covers(collateral) {
            exposures.release(risk, Credits::ZERO, 0, Instant::now());
            return Err(SHORT_OF_STAKE);
        }
        stake.reserve(collateral);
        Ok(())
    }

    async fn run_and_claim(&self, cost: &mut Cost) -> Result<Signed<Receipt>, Decline> {
        let config = &self.shared.config;
        let admitted_at = config.client.now();
        let task = &self.order.body.task;
        // It is held until the receipt, because traces pile up here while the judge is away.
        let mut room = self.room_for(task.prompt_len + task.max_tokens.min(ASSURED_TOKENS))?;
        let Finished { output, cache_root, trace } = self.run(&mut room, cost).await?;
        let claim = Claim::new(self.order.clone(), &config.manifest.image, &output, cache_root);
        let lengths = claim.lengths();

        let result = file(&self.shared, self.id, claim, &self.prompt, &output).await;
        match &result {
            // An older receipt means that the user has had a claimed order run all over again.
            Ok(Signed { body: receipt, .. }) if receipt.claimed_at >= admitted_at => {
                (cost.price, cost.collateral) = (receipt.price, self.collateral(lengths));
                config.advocate.keep(self.transcript(receipt, output).into(), trace);
            }
            // Not the user's doing.
            Err(Refusal::Unfunded { fund: Fund::Stake, .. } | Refusal::NotBonded { .. }) => {
                self.provider().stake.lock().doubt();
            }
            _ => cost.unpaid_tokens = (lengths.prompt + lengths.output).into(),
        }
        Ok(result?)
    }

    /// Streams the run's tokens. Those that have come by the time that one can be signed share the
    /// signature. A run that outgrows its `room` is stopped, if there is no more to be had.
    async fn run<'a>(
        &'a self,
        room: &mut SemaphorePermit<'a>,
        cost: &mut Cost,
    ) -> Result<Finished, Decline> {
        let (progress, mut reports) = mpsc::unbounded_channel();
        let (order, prompt) = (self.order.body.clone(), self.prompt.clone());
        if !self.shared.config.runner.start(Job { id: self.id, order, prompt, progress }) {
            return Err(BUSY);
        }
        let (mut streamed, mut ready) = (0, vec![]);
        while reports.recv_many(&mut ready, usize::MAX).await > 0 {
            let (mut tokens, mut finished) = (vec![], None);
            for report in ready.drain(..) {
                match report {
                    Progress::Tokens(more) => tokens.extend(more),
                    Progress::Finished(run) => finished = Some(run),
                }
            }
            for tokens in tokens.chunks(CHUNK_TOKENS as usize) {
                let excerpt = Excerpt { id: self.id, start: streamed, tokens: tokens.to_vec() };
                let signed =
                    self.provider().identity.sign(self.shared.config.client.cluster(), excerpt);
                self.sender.send_modify(|deliveries| deliveries.push(Delivery::Excerpt(signed)));
                streamed += tokens.len() as u32;
            }
            if let Some(finished) = finished {
                return Ok(finished);
            }
            let positions = self.order.body.task.prompt_len + streamed;
            let more = self.room_for(positions.saturating_sub(room.num_permits() as u32));
            room.merge(more.inspect_err(|_| cost.unpaid_tokens = positions.into())?);
        }
        Err(BUSY)
    }

    fn room_for(&self, positions: u32) -> Result<SemaphorePermit<'_>, Decline> {
        self.shared.room.try_acquire_many(positions).map_err(|_| BUSY)
    }

    fn transcript(&self, receipt: &Receipt, output: Vec<Token>) -> Transcript {
        let Receipt { answer, id, root, window_closes_at, .. } = *receipt;
        let Order { server, model, .. } = self.order.body;
        let (task, prompt) = (self.order.body.task.clone(), self.prompt.to_vec());
        Transcript { answer, id, server, model, task, prompt, output, root, window_closes_at }
    }

    fn collateral(&self, lengths: Lengths) -> Credits {
        let (config, terms) = (&self.shared.config, *self.shared.terms.lock());
        let quote = Quote::new(&config.client.genesis().settings, terms, &config.manifest, lengths);
        quote.collateral(self.order.body.tariff.price(lengths))
    }

    async fn funds(&self, party: PartyKey) -> Funds {
        let view = self.shared.config.client.account(party).await;
        view.map(|view| view.funds).unwrap_or_default()
    }

    fn provider(&self) -> &OpenProvider {
        &self.shared.providers[&self.order.body.server]
    }
}
