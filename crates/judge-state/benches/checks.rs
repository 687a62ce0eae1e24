//! What every replica's checks of a claim cost: its signatures, and its payload.
//!
//! ```text
//! cargo bench -p tollgate-judge-state -- [NAME]
//! ```

use std::hint::black_box;
use std::time::{Duration, Instant};

use tollgate_judge_state::payloads::{pack, unpack};
use tollgate_protocol::*;
use tollgate_segments::Packed;
use tollgate_vm::{Depths, tokens_root};

use tollgate_allocator as _;

const CLUSTER: ClusterId = ClusterId([1; 32]);
const VOCABULARY: u32 = 100_000;

/// Prints the median time of `work`, divided by `count`.
fn time<T>(name: &str, count: u8, mut work: impl FnMut() -> T) {
    if std::env::args().skip(1).any(|arg| arg != "--bench" && !name.contains(&arg)) {
        return;
    }
    let mut times = vec![];
    let started = Instant::now();
    while started.elapsed() < Duration::from_millis(200) {
        let began = Instant::now();
        black_box(work());
        times.push(began.elapsed());
    }
    times.sort_unstable();
    println!("{name}: {:.1} us", times[times.len() / 2].as_secs_f64() * 1e6 / f64::from(count));
}

fn signature(number: u8) -> SignedDigest {
    let request = ReadRequest { answer: AnswerNo(0), expires_at: LogTime(0) };
    Identity::from_secret([number; 32]).sign(CLUSTER, request).signed_digest(CLUSTER)
}

fn payload(prompt_len: u32, output_len: u32) -> Payload {
    let draw = |len| Vec::from_iter((0..len).map(|place: u32| 1 + place % 997 * 100));
    let prompt = draw(prompt_len);
    let task = Task {
        prompt_len,
        steering_len: 0,
        prompt_root: tokens_root(&prompt),
        sampling: Sampling::GREEDY,
        stop: vec![0],
        max_tokens: output_len,
        salt: Salt([2; 16]),
    };
    let depths = Depths { program: 10, weights: 20, cache: 20, scratch: 10 };
    let image = Image::new(depths, Root::default(), Root::default());
    let origin = Origin::Claimed { nonce: [3; 16], shortened_by: 0, cache_root: Root::default() };
    let context = PayloadContext { image, vocabulary: VOCABULARY, task, origin };
    Payload { user: PartyKey([4; 32]), context, prompt, output: draw(output_len) }
}

fn main() {
    let verifiers = Verifier::of_each_arithmetic(0, 0);
    for (verifier, name) in verifiers.iter().zip(["library", "best lanes", "other lanes"]) {
        for size in [1, 3, 4, 8, 12, 24] {
            let group = Vec::from_iter((0..size).map(signature));
            let verify = || assert!(!verifier.verify(&group).contains(&false));
            time(&format!("signature, {name}, of {size}"), size, verify);
        }
    }
    for (prompt_len, output_len) in [(100, 24), (2800, 250), (6300, 360), (68_000, 400)] {
        let payload = payload(prompt_len, output_len);
        let (sent, stored) = (encode(&payload), pack(&payload));
        let name = |step| format!("{step} {prompt_len}+{output_len}");
        time(&name("decode"), 1, || borsh::from_slice::<Payload>(&sent).unwrap());
        time(&name("pack"), 1, || pack(&payload));
        time(&name("unpack"), 1, || unpack(&Packed::parse(stored.bytes().clone()).unwrap()));
        time(&name("check"), 1, || payload.check(CLUSTER).unwrap());
        time(&name("encode"), 1, || pack_tokens(&payload.prompt, &payload.output));
    }
}
