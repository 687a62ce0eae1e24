//! Transcripts, whose tokens travel either as lists of numbers or packed.
//!
//! Any protobuf library reads the lists. But a replica takes several times as long to encode them, and watchers
//! read two transcripts for each claim.

use tollgate_protocol::{Reply, Transcript, pack_tokens, unpack_tokens};

use super::{BadMessage, Convert, Converted, get};
use crate::proto;

impl Convert<proto::Transcript> for Transcript {
    fn to_proto(&self) -> proto::Transcript {
        proto::Transcript { prompt: self.prompt.clone(), output: self.output.clone(), ..head(self) }
    }

    fn from_proto(message: proto::Transcript) -> Converted<Self> {
        let [prompt, output] = match message.packed_tokens {
            None => [message.prompt, message.output],
            Some(packed) => unpack_tokens(&packed).ok_or(BadMessage("tokens do not unpack"))?,
        };
        Ok(Self {
            answer: get(message.answer)?,
            id: get(message.id)?,
            user: get(message.user)?,
            server: get(message.server)?,
            model: get(message.model)?,
            task: get(message.task)?,
            prompt,
            output,
            root: get(message.root)?,
            pass_lock: get(message.pass_lock)?,
            window_closes_at: get(message.window_closes_at)?,
        })
    }
}

required!(Transcript => Transcript);

/// All of `transcript` but its tokens.
fn head(transcript: &Transcript) -> proto::Transcript {
    proto::Transcript {
        answer: transcript.answer.to_proto(),
        id: transcript.id.to_proto(),
        user: transcript.user.to_proto(),
        server: transcript.server.to_proto(),
        model: transcript.model.to_proto(),
        task: transcript.task.to_proto(),
        prompt: vec![],
        output: vec![],
        packed_tokens: None,
        root: transcript.root.to_proto(),
        pass_lock: transcript.pass_lock.to_proto(),
        window_closes_at: transcript.window_closes_at.to_proto(),
    }
}

/// Like [`Convert::to_proto`], but with the tokens of any transcripts packed.
pub(crate) fn to_packed_proto(reply: &Reply) -> proto::Reply {
    let Reply::Transcripts(page) = reply else { return reply.to_proto() };
    let pack = |it: &Transcript| proto::Transcript {
        packed_tokens: Some(pack_tokens(&it.prompt, &it.output).into()),
        ..head(it)
    };
    let items = page.items.iter().map(pack).collect();
    let page = proto::TranscriptPage { items, next: page.next.to_proto() };
    proto::Reply { kind: Some(proto::reply::Kind::Transcripts(page)) }
}
