//! Takes the tokens out of the rows, and makes a payload of each answer's.

use std::io;
use std::sync::Arc;

use borsh::BorshDeserialize;
use bytes::Bytes;
use itertools::Itertools;
use tollgate_judge_state::host::Rows;
use tollgate_judge_state::payloads::pack;
use tollgate_protocol::{
    AnswerId, ClusterId, Manifest, Origin, PartyKey, Payload, PayloadContext, Root, Salt, Task,
    Token, encode,
};
use tollgate_rules::Table;
use tollgate_wire::Row;

use crate::backup::damaged;
use crate::steps::Payloads;
use crate::steps::spill::Source;

/// Each stream was packed in chunks of so many tokens.
const CHUNK_TOKENS: usize = 256;

/// A frozen copy of how an answer's row begins.
#[derive(BorshDeserialize)]
struct Answer {
    number: u64,
    id: AnswerId,
    user: u32,
    _server: u32,
    model: u32,
    _lengths_and_worst_moves: ([u32; 3], [u64; 2]),
    _start_root: Root,
    root: Root,
}

/// What a payload needs besides its answer's two rows.
pub struct Context {
    pub cluster: ClusterId,
    /// By account number.
    pub keys: Vec<PartyKey>,
    /// By model number.
    pub manifests: Vec<Manifest>,
    /// Rows of [`Table::Tokens`] before this key had been pruned, though a store could still hold them.
    pub first_tokens: Bytes,
}

/// What is left of `row` once its tokens are gone.
pub fn remove_from(row: Row) -> Option<Row> {
    if row.table == Table::Tokens as u8 {
        return None;
    }
    Some(match spared_number(&row) {
        Some(number) => Row { value: encode(&number).into(), ..row },
        None => row,
    })
}

/// The answer's number, if `row` holds tokens that were spared from pruning.
fn spared_number(row: &Row) -> Option<u64> {
    let key = row.key[..].try_into().ok().filter(|_| row.table == Table::KeptTokens as u8);
    key.map(u64::from_be_bytes)
}

/// The payloads of the `old` rows. Every spared answer is older than every answer that awaits pruning.
pub fn payloads(context: Arc<Context>, old: &Source) -> io::Result<Payloads> {
    let first = context.first_tokens.clone();
    let spared = table(old, Table::KeptTokens)?.filter_ok(|row| spared_number(row).is_some());
    let recent = table(old, Table::Tokens)?.filter_ok(move |row| row.key >= first);
    let mut answers = table(old, Table::Answers)?;
    Ok(Box::new(spared.chain(recent).map(move |tokens| {
        let tokens = tokens?;
        let answer = answers.find(|row| !matches!(row, Ok(row) if row.key != tokens.key));
        let answer = Answer::deserialize(&mut &answer.ok_or_else(damaged)??.value[..])?;
        let payload = context.payload(&answer, &tokens.value)?;
        let id = payload.check(context.cluster).map_err(|why| {
            io::Error::other(format!("the tokens of answer {} are damaged: {why}", answer.id))
        })?;
        Ok((answer.number, id.0, pack(&payload)))
    })))
}

fn table(old: &Source, table: Table) -> io::Result<Rows> {
    let table = table as u8;
    let rows = old()?.take_while(move |row| !matches!(row, Ok(row) if row.table > table));
    Ok(Box::new(rows.filter_ok(move |row| row.table == table)))
}

impl Context {
    fn payload(&self, answer: &Answer, mut tokens: &[u8]) -> io::Result<Payload> {
        let (prompt_len, steering_len, prompt_root, sampling, stop, max_tokens, output_len) =
            BorshDeserialize::deserialize(&mut tokens)?;
        let salt = Salt::NONE;
        let task = Task { prompt_len, steering_len, prompt_root, sampling, stop, max_tokens, salt };
        let prompt = unpack(&mut tokens, task.input_len())?;
        let output = unpack(&mut tokens, output_len)?;
        let &user = self.keys.get(answer.user as usize).ok_or_else(damaged)?;
        let &Manifest { image, vocabulary, .. } =
            self.manifests.get(answer.model as usize).ok_or_else(damaged)?;
        let origin = Origin::Upgraded { id: answer.id, root: answer.root };
        let context = PayloadContext { image, vocabulary, task, origin };
        Ok(Payload { user, context, prompt, output })
    }
}

/// A chunk is its tokens' width in bytes, then the lowest byte of each token, then the next of each.
fn unpack(row: &mut &[u8], len: u32) -> io::Result<Vec<Token>> {
    let mut tokens = vec![0; len as usize];
    for chunk in tokens.chunks_mut(CHUNK_TOKENS) {
        for place in 0..u8::deserialize(row)?.min(4) {
            let bytes = row.split_off(..chunk.len()).ok_or_else(damaged)?;
            for (token, &byte) in chunk.iter_mut().zip(bytes) {
                *token |= Token::from(byte) << (8 * place);
            }
        }
    }
    Ok(tokens)
}

#[test]
fn each_chunk_is_unpacked_at_its_own_width() {
    let row = [&[1][..], &[7; CHUNK_TOKENS], &[3, 1, 2, 3, 4, 5, 6, 9]].concat();
    let mut rest = &row[..];
    let tokens = unpack(&mut rest, CHUNK_TOKENS as u32 + 2).unwrap();
    assert_eq!(tokens, [&[7; CHUNK_TOKENS][..], &[0x05_03_01, 0x06_04_02]].concat());
    assert_eq!(rest, [9]);
    assert!(unpack(&mut rest, 1).is_err());
}
