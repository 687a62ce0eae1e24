//! Mutations that change one field of a protobuf message and leave it well formed. A target that starts a
//! cluster for each input is too slow to wait for those to come by chance.

use libfuzzer_sys::fuzzer_mutate;
use prost::encoding::{decode_varint, encode_varint};
use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};

use crate::{join, split};

const EXTREMES: [u64; 9] = [0, 1, 4, 5, 1 << 20, 1 << 32, 1 << 63, u64::MAX - 1, u64::MAX];

#[derive(Clone)]
enum Value {
    Number(u64),
    Bytes(Vec<u8>),
}

/// A mutator for inputs whose messages each have `header` bytes in front of their protobuf.
pub fn mutate(header: usize, data: &mut [u8], size: usize, most: usize, seed: u32) -> usize {
    let random = &mut SmallRng::seed_from_u64(seed.into());
    let mut messages = Vec::from_iter(split(&data[..size]).map(Vec::from));
    let place = random.random_range(0..messages.len().max(1));
    let body = messages.get(place).and_then(|message| message.get(header..));
    match body.and_then(|body| change(body, random)).filter(|_| random.random_bool(0.8)) {
        Some(body) => _ = messages[place].splice(header.., body),
        None => return fuzzer_mutate(data, size, most),
    }
    let input = join(messages);
    let size = input.len().min(most);
    data[..size].copy_from_slice(&input[..size]);
    size
}

/// None if `message` is not protobuf.
fn change(mut message: &[u8], random: &mut SmallRng) -> Option<Vec<u8>> {
    let mut fields = vec![];
    while !message.is_empty() {
        let (key, number) = (decode_varint(&mut message).ok()?, decode_varint(&mut message).ok()?);
        let value = match key & 7 {
            0 => Value::Number(number),
            2 => Value::Bytes(message.split_off(..number as usize)?.to_vec()),
            _ => return None,
        };
        fields.push((key, value));
    }
    let extreme = EXTREMES[random.random_range(0..EXTREMES.len())];
    let place = random.random_range(0..fields.len().max(1));
    match (random.random_range(0..12), fields.get_mut(place)) {
        // A field that is zero is not sent.
        (0, _) | (_, None) => fields.push((random.random_range(1..5) << 3, Value::Number(extreme))),
        (1, _) => _ = fields.remove(place),
        (2, _) => fields.push(fields[place].clone()),
        (3..7, Some((_, Value::Number(number)))) => *number = extreme,
        (_, Some((_, Value::Number(number)))) => {
            *number = number.wrapping_add_signed(random.random_range(-2..=3));
        }
        (_, Some((_, Value::Bytes(bytes)))) => match change(bytes, random) {
            Some(changed) => *bytes = changed,
            None => {
                let size = bytes.len();
                let size = fuzzer_mutate(bytes, size, size);
                bytes.truncate(size);
            }
        },
    }
    let mut changed = vec![];
    for (key, value) in fields {
        encode_varint(key, &mut changed);
        match value {
            Value::Number(number) => encode_varint(number, &mut changed),
            Value::Bytes(bytes) => {
                encode_varint(bytes.len() as u64, &mut changed);
                changed.extend(bytes);
            }
        }
    }
    Some(changed)
}
