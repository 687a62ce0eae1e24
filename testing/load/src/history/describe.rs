//! The protocol's values in the history's words.

use serde_json::{Value, json};
use tollgate_protocol::{
    AccountView, AnswerRef, AuditView, Batch, Dissection, Effect, Event, GameView, Interval, Move,
    Outcome, Overview, Receipt, Refusal, Reply, Status, Topics, Transaction, encoded_len,
};
use tollgate_wire::{Cursor, EventBatch, Response, Unavailable};

use crate::clock::Moment;
use crate::plan::Share;

/// What became of one attempt to hand in a batch.
#[derive(Clone)]
pub enum Fate {
    Answered(Response),
    Disconnected,
    /// The run ended first.
    Waiting,
}

/// The fields of two objects together.
pub fn merge(mut object: Value, more: Value) -> Value {
    if let (Value::Object(object), Value::Object(more)) = (&mut object, more) {
        object.extend(more);
    }
    object
}

pub fn batch(sent: Moment, bytes: &[u8], fate: &Fate) -> Value {
    let batch = Batch::decode(bytes).ok();
    let mut outcomes = match fate {
        Fate::Answered(Response::Outcomes(outcomes)) => outcomes.iter(),
        _ => [].iter(),
    };
    let mut transactions = Vec::new();
    for whole in batch.iter().flat_map(|batch| &batch.body.transactions) {
        let got = outcomes.next();
        // The history has a challenge of many answers as the single challenges that it stands for.
        let parts = whole.parts().map_or_else(|| vec![whole.clone()], Vec::from_iter);
        for (place, part) in parts.iter().enumerate() {
            let got = if let Some(Ok(Effect::Each(each))) = got { each.get(place) } else { got };
            transactions.push(merge(transaction(part), got.map_or(Value::Null, outcome)));
        }
    }
    let response = match fate {
        Fate::Answered(Response::Outcomes(_)) => json!({ "response": "outcomes" }),
        Fate::Answered(Response::Refused(why)) => {
            merge(json!({ "response": "refused" }), refusal(why))
        }
        Fate::Answered(Response::Elsewhere { .. }) => json!({ "response": "elsewhere" }),
        Fate::Disconnected => json!({ "response": "disconnected" }),
        Fate::Waiting => json!({ "response": "waiting" }),
    };
    let signer = batch.map(|batch| batch.signer);
    let mut line =
        json!({ "kind": "batch", "sent_us": sent, "bytes": bytes.len(), "signer": signer });
    line["acts"] = transactions.into();
    merge(line, response)
}

fn transaction(transaction: &Transaction) -> Value {
    let fields = match transaction {
        Transaction::Claim(claim) => json!({
            "act": "claim",
            "id": claim.id(),
            "root": claim.root.to_string(),
        }),
        Transaction::Challenge { answer, refunds } => {
            json!({ "act": "challenge", "answer": answer, "refunds": refunds, "serial": 0 })
        }
        Transaction::ChallengeAgain { answer, refunds, serial } => {
            json!({ "act": "challenge", "answer": answer, "refunds": refunds, "serial": serial })
        }
        Transaction::StandBy { answer, contest } | Transaction::Defend { answer, contest } => {
            json!({ "act": "volunteer", "answer": answer, "contest": contest.0 })
        }
        Transaction::Move(Move { answer, reply_to, segment, dissection }) => json!({
            "act": "move", "answer": answer, "reply_to": reply_to.0, "segment": segment,
            "dissection": short_hash(dissection),
        }),
        Transaction::Prove { answer, assertion, .. } => {
            json!({ "act": "prove", "answer": answer, "assertion": assertion.0 })
        }
        Transaction::Seat { is_taken, .. } => json!({ "act": "seat", "taken": is_taken }),
        Transaction::Report { reach, .. } => {
            json!({ "act": "report", "checked_before_ms": reach.checked_before })
        }
        Transaction::Pass { answer, .. } => json!({ "act": "pass", "answer": answer }),
        Transaction::Contradict(evidence) => {
            json!({ "act": "contradict", "answer": evidence.discrepancy.answer })
        }
        Transaction::ChallengeMany { .. }
        | Transaction::Stake { .. }
        | Transaction::Unstake { .. }
        | Transaction::Raise { .. }
        | Transaction::Declare { .. }
        | Transaction::DeclareLeastMove { .. }
        | Transaction::Offer { .. }
        | Transaction::Confine { .. }
        | Transaction::Process { .. }
        | Transaction::SuspendSeat { .. }
        | Transaction::NameStandby { .. }
        | Transaction::Issue { .. }
        | Transaction::Register(_)
        | Transaction::Permit { .. }
        | Transaction::Admit { .. }
        | Transaction::Publish { .. }
        | Transaction::MakePublic
        | Transaction::Deposit(_)
        | Transaction::Transfer(_)
        | Transaction::Redeem { .. }
        | Transaction::Reburn { .. }
        | Transaction::Decide { .. }
        | Transaction::Prune { .. }
        | Transaction::Amend { .. } => json!({ "act": "other" }),
    };
    merge(fields, json!({ "bytes": encoded_len(transaction) }))
}

/// Enough of a dissection's hash to tell it from the others on its answer.
fn short_hash(dissection: &Dissection) -> u32 {
    let hash = dissection.hash().0;
    u32::from_le_bytes(*hash.as_bytes().first_chunk().expect("a hash has 32 bytes"))
}

fn outcome(outcome: &Outcome) -> Value {
    match outcome {
        Ok(Effect::Accepted | Effect::Each(_)) => json!({ "outcome": "accepted" }),
        Ok(Effect::Claimed(it)) => json!({
            "outcome": "claimed",
            "receipt": receipt(&it.body),
            "certificate": {
                "server": it.server,
                "entry": it.entry,
                "root": it.root().root.to_string(),
                "signers": it.certificate.map(|signature| signature.replica),
            },
        }),
        Ok(Effect::Backed { assertion, ahead }) => {
            json!({ "outcome": "backed", "backs": assertion.0, "ahead": ahead })
        }
        Ok(Effect::Following { challenge, ahead }) => {
            json!({ "outcome": "following", "backs": challenge.0, "ahead": ahead })
        }
        Err(why) => merge(json!({ "outcome": "refused" }), refusal(why)),
    }
}

fn refusal(refusal: &Refusal) -> Value {
    let name = match refusal {
        Refusal::Busy { retry_after_ms } => {
            return json!({ "refusal": "busy", "retry_after_ms": retry_after_ms });
        }
        Refusal::Settled(it) => return merge(json!({ "refusal": "settled" }), status(*it)),
        Refusal::Malformed(_) => "malformed",
        Refusal::Oversized => "oversized",
        Refusal::BadSignature => "bad_signature",
        Refusal::Repeated => "repeated",
        Refusal::NotOperator => "not_operator",
        Refusal::NotBonded { .. } => "not_bonded",
        Refusal::Unfunded { .. } => "unfunded",
        Refusal::UnknownModel => "unknown_model",
        Refusal::UnknownAnswer => "unknown_answer",
        Refusal::Expired => "expired",
        Refusal::Superseded { .. } => "superseded",
        Refusal::BadPayload(_) => "bad_payload",
        Refusal::WrongRoot => "wrong_root",
        Refusal::Late => "late",
        Refusal::GameOver => "game_over",
        Refusal::OutOfTurn => "out_of_turn",
        Refusal::Moot => "moot",
        Refusal::UnknownDissection => "unknown_dissection",
        Refusal::TimedOut { .. } => "timed_out",
        Refusal::BadProof => "bad_proof",
        Refusal::BadPass => "bad_pass",
        Refusal::NoSeat => "no_seat",
        Refusal::NotAdmitted => "not_admitted",
        Refusal::NotBuyer => "not_buyer",
        Refusal::Pruned => "pruned",
        Refusal::NotStandby => "not_standby",
        Refusal::NotIssuer => "not_issuer",
        Refusal::ReferenceUsed => "reference_used",
        Refusal::NoAccount => "no_account",
        Refusal::TooOften => "too_often",
        Refusal::Retired => "retired",
        Refusal::NotRedeeming => "not_redeeming",
        Refusal::SellerAndAuditor => "seller_and_auditor",
        Refusal::Overtaken => "overtaken",
        Refusal::Forgotten => "forgotten",
        Refusal::NoContradiction => "no_contradiction",
        Refusal::Underpriced { .. } => "underpriced",
        Refusal::OverCap { .. } => "over_cap",
        Refusal::SpeedInUse { .. } => "speed_in_use",
    };
    json!({ "refusal": name })
}

fn status(status: Status) -> Value {
    match status {
        Status::Overturned(by) => json!({ "status": status.to_string(), "by": by.to_string() }),
        Status::Pending | Status::Final => json!({ "status": status.to_string() }),
    }
}

fn interval(interval: Interval) -> Value {
    match interval {
        Interval::Nodes { start, end } => json!([null, start.0, end.0]),
        Interval::Steps { node, start, end } => json!([node.0, start.0, end.0]),
    }
}

pub fn receipt(receipt: &Receipt) -> Value {
    json!({
        "id": receipt.id,
        "answer": receipt.answer,
        "root": receipt.root.to_string(),
        "output_len": receipt.output_len,
        "output_root": receipt.output_root.to_string(),
        "price": receipt.price,
        "claimed_at_ms": receipt.claimed_at,
        "window_closes_at_ms": receipt.window_closes_at,
    })
}

pub fn read(
    sent: Moment,
    answer: AnswerRef,
    games_from: u64,
    reply: Result<Reply, Unavailable>,
) -> Value {
    let asked = match answer {
        AnswerRef::Id(id) => json!({ "id": id }),
        AnswerRef::No(answer) => json!({ "answer": answer }),
    };
    let got = match reply {
        Ok(Reply::Answer(Some(view))) => {
            let mut fields = json!({
                "result": "found",
                "receipt": receipt(&view.receipt),
                "user": view.user,
                "server": view.server,
                "collateral": view.collateral,
                "refunded_by": view.refunded_by,
                "audit": view.audit.as_ref().map(audit),
                "log_time_ms": view.now,
                "games_next": view.games.next,
            });
            fields["games"] = view.games.items.iter().map(game).collect();
            merge(fields, status(view.status))
        }
        Ok(_) => json!({ "result": "missing" }),
        Err(_) => json!({ "result": "unavailable" }),
    };
    merge(json!({ "kind": "read", "sent_us": sent, "games_from": games_from }), merge(asked, got))
}

fn audit(audit: &AuditView) -> Value {
    json!({
        "status": audit.status.to_string(),
        "auditor": audit.auditor,
        "ordered": audit.is_ordered,
        "forced_by": audit.forced_by,
        "price": audit.price,
        "deadline_ms": audit.deadline,
    })
}

fn game(game: &GameView) -> Value {
    json!({
        "party": game.party,
        "side": game.side.to_string(),
        "serial": game.serial,
        "moves": game.moves,
        "newest": game.newest.0,
        "fees": game.fees,
        "excused": game.is_excused,
        "winner": game.verdict.map(|verdict| verdict.winner.to_string()),
        "by": game.verdict.map(|verdict| verdict.by.to_string()),
    })
}

pub fn topics(topics: &Topics) -> Vec<&'static str> {
    let all = [
        ("claims", topics.claims),
        ("claim_notes", topics.claim_notes),
        ("games", topics.games),
        ("settlements", topics.settlements),
        ("refunds", topics.refunds),
        ("audits", topics.audits),
        ("servers", !topics.servers.is_empty()),
        ("late_servers", topics.late_servers),
    ];
    all.into_iter().filter_map(|(name, is_wanted)| is_wanted.then_some(name)).collect()
}

pub fn event_batch(topics: &[&str], after: Option<Cursor>, event_batch: &EventBatch) -> Value {
    let mut line = json!({
        "kind": "bulletin",
        "topics": topics,
        "after": after.map(|cursor| cursor.index),
        "cursor": event_batch.cursor.index,
        "gap": event_batch.gap,
        "log_time_ms": event_batch.now,
    });
    line["events"] = event_batch.events.iter().map(event).collect();
    line
}

fn event(event: &Event) -> Value {
    match event {
        Event::Claimed(it) => json!({ "event": "claimed", "answer": it.answer, "id": it.id }),
        Event::Noted(notes) => {
            let notes = Vec::from_iter(notes.iter().map(|it| (it.answer, it.id.0)));
            json!({ "event": "noted", "answer": event.answer(), "notes": notes })
        }
        Event::Asserted { answer, assertion: it, .. } => json!({
            "event": "asserted", "answer": answer, "assertion": it.no.0, "parent": it.parent.0,
            "segment": it.segment, "side": it.side.to_string(), "interval": interval(it.interval),
            "cuts": it.dissection.len(),
            "dissection": short_hash(&Dissection::Stated(it.dissection.clone())),
        }),
        Event::Demanded { answer, party, side, is_standbys, assertion, deadline, .. } => json!({
            "event": "demanded", "answer": answer, "party": party, "side": side.to_string(),
            "standbys": is_standbys, "assertion": assertion.0, "deadline_ms": deadline,
        }),
        Event::ServerLate { answer, contest, .. } => {
            json!({ "event": "server_late", "answer": answer, "contest": contest.0 })
        }
        Event::Dismissed { answer, party, side, serial, by, .. } => json!({
            "event": "dismissed", "answer": answer, "party": party, "side": side.to_string(),
            "serial": serial, "by": by.to_string(),
        }),
        Event::Refunded { answer, challenger, .. } => {
            json!({ "event": "refunded", "answer": answer, "challenger": challenger })
        }
        Event::Audit { answer, audit: it, .. } => {
            merge(json!({ "event": "audit", "answer": answer }), audit(it))
        }
        Event::Called { answer, .. } => json!({ "event": "called", "answer": answer }),
        Event::Cleared { answer, .. } => json!({ "event": "cleared", "answer": answer }),
        Event::Settled { answer, status: it, .. } => {
            merge(json!({ "event": "settled", "answer": answer }), status(*it))
        }
    }
}

pub fn client(share: Share, at: Moment, clock_error_us: u64) -> Value {
    let client = share.to_string();
    json!({ "kind": "client", "client": client, "at_us": at, "clock_error_us": clock_error_us })
}

pub fn overview(at: Moment, overview: &Overview) -> Value {
    let Overview { now, counts, issued, burned, redeemed, .. } = overview;
    json!({
        "kind": "overview",
        "at_us": at,
        "log_time_ms": now,
        "claimed": counts.claimed,
        "paid": counts.paid,
        "overturned": counts.overturned,
        "games": counts.games,
        "open_games": counts.open_games,
        "issued": issued,
        "burned": burned,
        "redeemed": redeemed,
    })
}

pub fn account(
    AccountView { key, funds, allowance_ms, seats, record, held_for_refunds, .. }: &AccountView,
) -> Value {
    json!({
        "kind": "account",
        "key": key,
        "balance": funds.balance,
        "escrowed": funds.escrowed,
        "stake": funds.stake,
        "locked": funds.locked,
        "held_for_refunds": held_for_refunds,
        "total_issued": funds.total_issued,
        "allowance_ms": allowance_ms,
        "seat_bonds": seats.iter().filter(|seat| seat.is_taken).map(|seat| seat.bond.0).sum::<u64>(),
        "seats_lost": record.seats_lost,
    })
}
