//! Knowing a retry of a purchase from before an upgrade, when its id can no longer be worked out.
//!
//! An id covers the model's root and the steering's words. An upgrade may retire the model, and releases
//! compile one schema to different words. So the judge's transcript is held against the request instead.

use tollgate_protocol::{AnswerId, AnswerRef, Salt, Transcript};

use super::{Buyer, Purchase};

impl Buyer {
    /// Whether an earlier release has bought the answer `id` for the same request as `purchase`.
    pub(super) async fn was_bought_as<R>(&self, purchase: &Purchase<R>, id: AnswerId) -> bool {
        let Some(view) = self.client.agreed_answer(AnswerRef::Id(id)).await else { return false };
        let transcript = self.client.bought_transcript(view.receipt.answer, &purchase.user).await;
        if !transcript.is_some_and(|it| self.asks_the_same(purchase, &it)) {
            return false;
        }
        view.model == self.manifest.root()
            || (self.client.models().await.iter())
                .any(|it| it.root() == view.model && it.former_name() == Some(&self.manifest.name))
    }

    fn asks_the_same<R>(&self, purchase: &Purchase<R>, earlier: &Transcript) -> bool {
        let Transcript { task, prompt: input, output, .. } = earlier;
        let (prompt, steering) = input.split_at(task.prompt_in(input).len());
        task.salt == Salt::NONE
            && prompt == purchase.prompt
            && (task.sampling, &task.stop) == (purchase.sampling, &purchase.stop)
            && task.max_tokens == purchase.max_tokens
            && (steering == purchase.steering
                || self.tokenizer.as_ref().is_some_and(|tokenizer| {
                    let pieces = output.iter().filter(|token| !task.stop.contains(token));
                    let text = pieces.flat_map(|&token| tokenizer.piece(token).unwrap_or_default());
                    let text = Vec::from_iter(text.copied());
                    tollgate_constraints::agree_on([steering, &purchase.steering], &text)
                }))
    }
}
