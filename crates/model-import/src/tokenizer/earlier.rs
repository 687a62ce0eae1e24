//! The prompt that earlier releases made of a chat, by which a retry finds an answer from before an upgrade.
//!
//! They left reasoning out, rounded long integers, printed fractions as Rust does, wrote an unfinished message
//! after the prompt for a new one, gave every chat a start token, and knew no format of calls that needs control tokens.

use tollgate_vm::Token;

use super::dividers::Dividers;
use super::{Conversation, TextError, Tokenizer};

impl Tokenizer {
    /// Their prompt for `chat`, which has not been adapted. This release's `prompt` for it may save the work.
    pub fn earlier_prompt(
        &self,
        chat: &Conversation,
        prompt: Option<&[Token]>,
    ) -> Result<Vec<Token>, TextError> {
        let mut earlier = Conversation { is_continued: false, ..chat.clone() };
        earlier.messages.iter_mut().for_each(|message| message.reasoning.clear());
        let calls = earlier.messages.iter_mut().flat_map(|message| &mut message.tool_calls);
        let arguments = calls.map(|call| &mut call.arguments);
        for json in arguments.chain(&mut earlier.tools).chain(earlier.settings.values_mut()) {
            earlier.has_plain_fractions |= json.round();
        }
        let has_marks = chat.speaks_of_tools() && self.tool_support()?.needs_control_tokens();
        if let Some(prompt) = prompt.filter(|_| earlier == *chat && !has_marks) {
            return Ok(self.with_start(prompt.to_vec()));
        }
        if chat.speaks_of_tools() {
            (earlier, _) = self.adapt_tools(earlier, true)?;
        }
        let (escaped, escape) = self.escape(&earlier, &Dividers::default())?.unzip();
        let mut earlier = escaped.unwrap_or(earlier);
        let unfinished = earlier.messages.pop_if(|_| chat.is_continued).map(|last| last.content);
        let text = self.render(&earlier)? + &unfinished.unwrap_or_default();
        Ok(self.with_start(self.encode_escaped(&text, escape, &Dividers::default())?))
    }
}
