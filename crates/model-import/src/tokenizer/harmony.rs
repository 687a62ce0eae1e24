//! gpt-oss's chat format, Harmony.
//!
//! A turn is several messages, each after a header that names its *channel*: `analysis` for reasoning, `final` for
//! the answer, and `commentary` for calls. A prompt always ends after a header, so an output begins with text.

use tollgate_vm::Token;

use super::{Conversation, Message, TextError, Tokenizer};

/// How a template asks for the assistant's turn.
const TURN: &str = "<|end|><|start|>assistant";
const ANSWER: &str = "<|channel|>final<|message|>";
const ANALYSIS: &str = "<|channel|>analysis<|message|>";

/// What a header has before the name of a tool that is called.
pub const RECIPIENT: &str = "to=functions.";

/// `prompt` with the answer's header, if a template in this format has left the channel open.
pub(super) fn with_header(prompt: String) -> String {
    if prompt.ends_with(TURN) { prompt + ANSWER } else { prompt }
}

/// The model expects to see again the reasoning that led to a call. Its template takes that as the call's text.
pub(super) fn keep_reasoning_before_calls(messages: &mut [Message]) {
    for message in messages.iter_mut().filter(|it| !it.tool_calls.is_empty()) {
        if message.content.trim().is_empty() {
            message.content = std::mem::take(&mut message.reasoning);
        }
    }
}

impl Tokenizer {
    /// Has a free output begin with reasoning, unless `chat` declines that. A call can follow only reasoning.
    pub(super) fn open_analysis(
        &self,
        chat: &Conversation,
        prompt: &mut Vec<Token>,
    ) -> Result<(), TextError> {
        let is_declined =
            chat.settings.get("enable_thinking").is_some_and(|it| !it.value().is_true());
        if chat.is_continued || is_declined && chat.tools.is_empty() {
            return Ok(());
        }
        if let Some(before) = self.before_header(prompt, ANSWER)? {
            prompt.truncate(before);
            prompt.extend(self.encode_raw(ANALYSIS)?);
        }
        Ok(())
    }

    /// Whether `prompt` ends inside a message of this format, so that its output may have further headers.
    pub fn has_channels(&self, prompt: &[Token]) -> bool {
        let last = prompt.iter().rfind(|&&token| matches!(self.piece(token), Ok([])));
        last.and_then(|&last| self.literal(last)) == Some("<|message|>")
    }

    /// Whether `prompt` ends in the header of reasoning.
    pub fn opens_analysis(&self, prompt: &[Token]) -> Result<bool, TextError> {
        Ok(self.before_header(prompt, ANALYSIS)?.is_some())
    }

    /// How many tokens of `prompt` come before the `header` that it ends in, if it does.
    fn before_header(&self, prompt: &[Token], header: &str) -> Result<Option<usize>, TextError> {
        if prompt.last().and_then(|&last| self.literal(last)) != Some("<|message|>") {
            return Ok(None);
        }
        Ok(prompt.strip_suffix(&self.encode_raw(header)?[..]).map(<[_]>::len))
    }
}
