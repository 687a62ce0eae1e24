//! Knowing a retry of a purchase from before an upgrade or from another day, when its id can no longer be worked out.
//!
//! An id covers the model's root, the prompt and the steering. An upgrade may retire the model, and releases
//! make different ones of one chat or schema. A prompt may also tell the date.
//! So the judge's transcript is held against the request instead.

use std::time::Duration;

use tollgate_protocol::{AnswerId, AnswerRef, Salt, Task, Token, Transcript};
use tollgate_vm::MAX_STOP_TOKENS;

use super::{Buyer, Purchase, Route};

impl Buyer {
    /// The task of the answer `id`, if an earlier try has bought it for the same request as `purchase`.
    pub(super) async fn earlier_task(
        &self,
        purchase: &Purchase<impl Route>,
        id: AnswerId,
    ) -> Option<Task> {
        if id == self.unsalted_id(purchase) {
            return Some(Task { salt: Salt::NONE, ..self.task(purchase) });
        }
        let view = self.client.agreed_answer(AnswerRef::Id(id)).await?;
        let earlier = self.client.bought_transcript(view.receipt.answer, &purchase.user).await?;
        let Task { prompt_len, steering_len, prompt_root, salt, .. } = earlier.task;
        // Another salt stands for another number of choices, or other stop strings.
        if ![Salt::NONE, self.task(purchase).salt].contains(&salt) {
            return None;
        }
        // A chat that states no limit gets the rest of the context, which depends on its prompt.
        let max_tokens = match purchase.servers.other_prompts() {
            Some(_) if purchase.early_end.fits_balance => {
                self.manifest.context.saturating_sub(prompt_len)
            }
            _ => purchase.max_tokens,
        };
        let mut asked =
            Task { max_tokens, prompt_len, steering_len, prompt_root, salt, ..self.task(purchase) };
        // Earlier releases made a stop token of every stop string that is one token.
        let stop = &earlier.task.stop;
        let is_asked =
            |it: &Token| asked.stop.contains(it) || purchase.early_end.ended_earlier_run(&[*it]);
        let lacks_none =
            stop.len() == MAX_STOP_TOKENS || asked.stop.iter().all(|it| stop.contains(it));
        let is_on_record = match &self.order_book {
            Some(book) => book.is_for_this_request(id).await,
            None => false,
        };
        if is_on_record || lacks_none && stop.iter().all(is_asked) {
            asked.stop.clone_from(stop);
        }
        if let Some(seed) = self.written_seed.filter(|_| salt == Salt::NONE) {
            asked.sampling.seed = seed;
        }
        // Earlier releases drew a seed for a greedy request too.
        if (asked.sampling.temperature_q16, asked.sampling.seed) == (0, 0) {
            asked.sampling.seed = earlier.task.sampling.seed;
        }
        let is_same_model = view.model == self.manifest.root()
            || salt == Salt::NONE
                && (self.client.models().await.iter()).any(|it| {
                    it.root() == view.model && it.former_name() == Some(&self.manifest.name)
                });
        let user = purchase.user.key();
        // This covers all but the input, and holds even if the order was shortened.
        let is_same_order = id
            == AnswerId::of(self.client.cluster(), user, purchase.nonce, view.model, &asked)
            || salt == Salt::NONE && asked == earlier.task;
        if !(is_same_model && is_same_order) {
            return None;
        }
        if is_on_record {
            return Some(asked);
        }
        if !self.has_same_steering(purchase, &earlier) {
            return None;
        }
        let prompt = earlier.task.prompt_in(&earlier.prompt);
        let age = Duration::from_millis(self.client.now().since(view.receipt.claimed_at));
        (prompt == purchase.prompt || purchase.servers.other_prompts()?.include(prompt, age).await)
            .then_some(asked)
    }

    fn has_same_steering(&self, purchase: &Purchase<impl Route>, earlier: &Transcript) -> bool {
        let Transcript { task, prompt: input, output, .. } = earlier;
        let steering = &input[task.prompt_in(input).len()..];
        let is_from_earlier_compiler = task.salt == Salt::NONE
            || tollgate_constraints::may_predate(steering, &purchase.steering);
        let tokenizer = self.tokenizer.as_ref().filter(|_| is_from_earlier_compiler);
        steering == purchase.steering
            || tokenizer.is_some_and(|tokenizer| {
                let pieces = output.iter().filter(|token| !task.stop.contains(token));
                let text = pieces.flat_map(|&token| tokenizer.piece(token).unwrap_or_default());
                let text = Vec::from_iter(text.copied());
                let has_ended = output.last().is_some_and(|last| task.stop.contains(last));
                tollgate_constraints::agree_on([steering, &purchase.steering], &text, has_ended)
            })
    }
}
