//! Queries and replies.

use std::sync::Arc;

use tollgate_protocol::{
    Access, AccountView, Admission, AnswerNo, AnswerRef, AnswerView, AuditView, Charter, ClaimNote,
    Counts, Economics, Edition, FloorSpeed, Funds, GameHistory, GameParams, GameView, HistoryRound,
    Issuer, LateServer, LeastMove, Lengths, Manifest, Obligation, Offer, Overview, OwedMoves, Page,
    PendingMove, Permit, Processes, PurchaseView, Query, Reader, Receipt, RecentSales, Record,
    Redeemed, Redemption, Refunds, Reply, ReportView, Retirement, Root, Scope, Sealed, SeatView,
    Span, Staffing, Tariff, Transcript, Turn, Verdict, encode,
};
use tollgate_vm::{Depths, Graph, Image, Stage, StepBound};

use super::{BadMessage, Convert, Converted, UNKNOWN_CASE, get};
use crate::proto::{self, Nothing, answer_query, duty, query, reply};

impl Convert<proto::RoundRoots> for [Root; 2] {
    fn to_proto(&self) -> proto::RoundRoots {
        proto::RoundRoots { agreed: self[0].to_proto(), disputed: self[1].to_proto() }
    }

    fn from_proto(roots: proto::RoundRoots) -> Converted<Self> {
        Ok([get(roots.agreed)?, get(roots.disputed)?])
    }
}

messages! {
    Overview => Overview {
        now, settings, terms, terms_version, counts, first_open, pruned_before, prunable_before, issued,
        burned, redeemed, claims_hash
    }
    GameParams => Settings {
        arity, challenge_window_ms, response_window_ms, allowance_ms, max_tick_ms, retention_ms,
        horizon_ms
    }
    Economics => Terms {
        min_stake, bond, collateral_multiple, replay_per_work_s, fee_per_work_ms, burn_percent,
        offer_lifetime_ms, audit_share_ppm, seat_ration, seat_bond_replays, audit_wait_ms
    }
    Counts => Counts {
        claimed, paid, overturned, games, open_games, audits, audits_passed, unaudited, seats_lost
    }

    Manifest => Manifest { name, image, graph, vocabulary, context, floor, tokenizer }
    Image => Image { root, depths }
    Depths => Depths { program, weights, cache, scratch }
    Graph => Graph { stages }
    Stage => Stage { repeat, nodes }
    StepBound => StepBound { base, per_position }
    FloorSpeed => FloorSpeed { prefill_ns, decode_ns, attention_ns, steer_ns, step_ns, move_ns }

    AccountView => AccountView {
        key, funds, is_bonded, record, allowance_ms, owed_moves, owed_work, speed, speed_version, load,
        obligations, offer_version, offer,
        offer_expires_at, recent, standby, standby_version, seats, permit, held_for_refunds,
        processes, least_move, net_transfers, liability, owns_name, timed_load, is_listed
    }
    LeastMove => LeastMove { time, from, earlier }
    Processes => Processes { started, stopped }
    Obligation => Obligation { model, answers, games, last_window_closes_at }
    RecentSales => RecentSales { sold, challenged }
    Funds => Funds { balance, escrowed, stake, locked, total_issued, total_staked, total_unstaked }
    Record => Record {
        claimed, paid, overturned, challenges_won, challenges_lost, audits_passed, seats_lost
    }
    Offer => Offer { name, endpoint, model, tariff, cache_discount }
    Tariff => Tariff { prompt_token, output_token }

    AnswerView => AnswerView {
        receipt, status, user, server, model, lengths, collateral, refunded_by, audit, now, games,
        is_pruned, is_public, signature, cached_tokens, challenge_locks
    }
    Receipt => Receipt {
        id, answer, root, output_len, output_root, price, claimed_at, window_closes_at
    }
    PurchaseView => PurchaseView { balance, spent_on }
    Lengths => Lengths { prompt, steering, output }
    GameView => GameView { party, side, serial, moves, newest, interval, verdict, is_excused, fees }
    Verdict => Verdict { winner, by }
    GameHistory => Story { game, start_root, rounds, proof }
    HistoryRound => StoryRound { side, span, end_asserted_by, roots }
    Span => Span { interval, start, end }
    PendingMove => Duty {
        answer, side, assertion, interval, turn, deadline, sequence, following, standby_for,
        allowance_ms
    }
    LateServer => LateServer { answer, server, contest }

    AuditView => AuditView {
        status, is_ordered, price, auditor, deadline, sequence, refunded_by, forced_by
    }
    Staffing => Staffing { model, seats, waiting, seat_bond, frontier, only_seat }
    SeatView => SeatView { model, version, is_taken, bond, audits, reports }
    ReportView => ReportView { checked_before, answered_before, deadline, frontier }
    Permit => Permit { version, is_granted }
    Access => Access { is_public, admission }
    Admission => Admission { version, is_admitted }

    Charter => Charter { version, editions, retired, issuers, window, epoch, is_closed, redemptions }
    Reader => Reader { key, admission }
    Page<Reader> => ReaderPage { items, next }
    Redemption => Redemption { amount, reference, memo }
    Redeemed => Redeemed { party, redemption, short }
    Page<Redeemed> => RedemptionPage { items, next }
    Edition => Edition { name, model, tokenizer, source }
    Retirement => Retirement { model, closes_at }
    Issuer => Issuer { key, cap, issued }

    Page<AccountView> => OfferPage { items, next }
    Page<Transcript> => TranscriptPage { items, next }
    Page<ClaimNote> => ClaimNotePage { items, next }
    Page<AnswerNo> => AnswerPage { items, next }
    Refunds => Refunds { page, closed_below }
    Page<LateServer> => LateServerPage { items, next }
    Page<PendingMove> => DutyPage { items, next }
    OwedMoves => OwedMoves { items, bounds }
    Page<GameView> => GamePage { items, next }
}

/// Protobuf gives each message that holds a step proof a choice of its own.
macro_rules! step_proofs {
    ($($message:ident),*) => {$(
        impl Convert<proto::$message::Proof> for Sealed<Arc<[u8]>> {
            fn to_proto(&self) -> proto::$message::Proof {
                match self {
                    Self::Open(bytes) => proto::$message::Proof::Open(bytes.to_proto()),
                    Self::Withheld(seal) => proto::$message::Proof::Seal(encode(seal).into()),
                }
            }

            fn from_proto(proof: proto::$message::Proof) -> Converted<Self> {
                match proof {
                    proto::$message::Proof::Open(bytes) => get(bytes).map(Self::Open),
                    proto::$message::Proof::Seal(seal) => borsh::from_slice(&seal)
                        .map(Self::Withheld)
                        .map_err(|_| BadMessage("a seal is not 32 bytes long")),
                }
            }
        }
    )*};
}

step_proofs!(story, step_proof_reply);

impl Convert<proto::Query> for Query {
    fn to_proto(&self) -> proto::Query {
        use query::Kind;
        let kind = match self {
            Self::Overview => Kind::Overview(Nothing {}),
            Self::Models => Kind::Models(Nothing {}),
            Self::Staffing => Kind::Staffing(Nothing {}),
            Self::Charter => Kind::Charter(Nothing {}),
            Self::Redemptions { from } => Kind::Redemptions(*from),
            Self::Readers { from } => Kind::Readers(*from),
            Self::Account(party) => Kind::Account(party.to_proto()),
            Self::Offers { from } => Kind::Offers(*from),
            &Self::Answer { answer, games_from } => {
                Kind::Answer(proto::AnswerQuery { answer: answer.to_proto(), games_from })
            }
            Self::Purchase { user, id } => {
                Kind::Purchase(proto::PurchaseQuery { user: user.to_proto(), id: id.to_proto() })
            }
            Self::GameHistory { answer, challenger } => Kind::Story(proto::StoryQuery {
                answer: answer.0,
                challenger: challenger.to_proto(),
            }),
            Self::StepProof { answer, assertion } => {
                Kind::StepProof(proto::StepProofQuery { answer: answer.0, assertion: assertion.0 })
            }
            Self::Transcripts(scope) => Kind::Transcripts(scope.to_proto()),
            Self::SignedRead(request) => Kind::SignedRead(encode(request).into()),
            Self::Access(key) => Kind::Access(key.to_proto()),
            Self::ClaimNotes(from) => Kind::ClaimNotes(from.0),
            Self::Overturned(from) => Kind::Overturned(from.0),
            Self::Refunds(from) => Kind::Refunds(from.0),
            Self::LateServers(from) => Kind::LateServers(from.0),
            Self::PendingMoves { party, scope } => Kind::Duties(proto::DutiesQuery {
                party: party.to_proto(),
                scope: scope.to_proto(),
            }),
            Self::OwedMoves { party, debtor, from, before } => {
                Kind::OwedMoves(proto::OwedMovesQuery {
                    party: party.to_proto(),
                    debtor: debtor.to_proto(),
                    from: from.0,
                    before: before.0,
                })
            }
        };
        proto::Query { kind: Some(kind) }
    }

    fn from_proto(query: proto::Query) -> Converted<Self> {
        use query::Kind;
        Ok(match query.kind.ok_or(UNKNOWN_CASE)? {
            Kind::Overview(_) => Self::Overview,
            Kind::Models(_) => Self::Models,
            Kind::Staffing(_) => Self::Staffing,
            Kind::Charter(_) => Self::Charter,
            Kind::Redemptions(from) => Self::Redemptions { from },
            Kind::Readers(from) => Self::Readers { from },
            Kind::Account(party) => Self::Account(get(party)?),
            Kind::Offers(from) => Self::Offers { from },
            Kind::Answer(proto::AnswerQuery { answer, games_from }) => {
                Self::Answer { answer: get(answer)?, games_from }
            }
            Kind::Purchase(proto::PurchaseQuery { user, id }) => {
                Self::Purchase { user: get(user)?, id: get(id)? }
            }
            Kind::Story(proto::StoryQuery { answer, challenger }) => {
                Self::GameHistory { answer: get(answer)?, challenger: get(challenger)? }
            }
            Kind::StepProof(proto::StepProofQuery { answer, assertion }) => {
                Self::StepProof { answer: get(answer)?, assertion: get(assertion)? }
            }
            Kind::Transcripts(scope) => Self::Transcripts(get(scope)?),
            Kind::SignedRead(bytes) => Self::SignedRead(
                borsh::from_slice(&bytes)
                    .map_err(|_| BadMessage("a read request does not decode"))?,
            ),
            Kind::Access(key) => Self::Access(get(key)?),
            Kind::ClaimNotes(from) => Self::ClaimNotes(get(from)?),
            Kind::Overturned(from) => Self::Overturned(get(from)?),
            Kind::Refunds(from) => Self::Refunds(get(from)?),
            Kind::LateServers(from) => Self::LateServers(get(from)?),
            Kind::Duties(proto::DutiesQuery { party, scope }) => {
                Self::PendingMoves { party: get(party)?, scope: get(scope)? }
            }
            Kind::OwedMoves(proto::OwedMovesQuery { party, debtor, from, before }) => {
                Self::OwedMoves {
                    party: get(party)?,
                    debtor: get(debtor)?,
                    from: get(from)?,
                    before: get(before)?,
                }
            }
        })
    }
}

impl Convert<proto::Reply> for Reply {
    fn to_proto(&self) -> proto::Reply {
        use reply::Kind;
        let kind = match self {
            Self::Overview(overview) => Kind::Overview(overview.to_proto()),
            Self::Models(models) => Kind::Models(proto::Models { models: models.to_proto() }),
            Self::Staffing(models) => {
                Kind::Staffing(proto::StaffingReply { models: models.to_proto() })
            }
            Self::Charter(charter) => Kind::Charter(charter.to_proto()),
            Self::Redemptions(page) => Kind::Redemptions(page.to_proto()),
            Self::Readers(page) => Kind::Readers(page.to_proto()),
            Self::Account(view) => Kind::Account(proto::AccountReply { account: view.to_proto() }),
            Self::Offers(page) => Kind::Offers(page.to_proto()),
            Self::Answer(view) => Kind::Answer(proto::AnswerReply { answer: view.to_proto() }),
            Self::Purchase(view) => Kind::Purchase(view.to_proto()),
            Self::GameHistory(story) => Kind::Story(proto::StoryReply { story: story.to_proto() }),
            Self::StepProof(proof) => {
                Kind::StepProof(proto::StepProofReply { proof: proof.to_proto() })
            }
            Self::Transcripts(page) => Kind::Transcripts(page.to_proto()),
            Self::Access(access) => Kind::Access(access.to_proto()),
            Self::Refused(refusal) => Kind::Refused(refusal.to_proto()),
            Self::Missing(answers) => {
                Kind::Missing(Page { items: answers.clone(), next: None }.to_proto())
            }
            Self::ClaimNotes(page) => Kind::ClaimNotes(page.to_proto()),
            Self::Overturned(page) => Kind::Overturned(page.to_proto()),
            Self::Refunds(refunds) => Kind::Refunds(refunds.to_proto()),
            Self::LateServers(page) => Kind::LateServers(page.to_proto()),
            Self::PendingMoves(page) => Kind::Duties(page.to_proto()),
            Self::OwedMoves(page) => Kind::OwedMoves(page.to_proto()),
        };
        proto::Reply { kind: Some(kind) }
    }

    fn from_proto(reply: proto::Reply) -> Converted<Self> {
        use reply::Kind;
        Ok(match reply.kind.ok_or(UNKNOWN_CASE)? {
            Kind::Overview(overview) => Self::Overview(get(overview)?),
            Kind::Models(reply) => Self::Models(get(reply.models)?),
            Kind::Staffing(reply) => Self::Staffing(get(reply.models)?),
            Kind::Charter(charter) => Self::Charter(get(charter)?),
            Kind::Redemptions(page) => Self::Redemptions(get(page)?),
            Kind::Readers(page) => Self::Readers(get(page)?),
            Kind::Account(reply) => Self::Account(get(reply.account)?),
            Kind::Offers(page) => Self::Offers(get(page)?),
            Kind::Answer(reply) => Self::Answer(get(reply.answer)?),
            Kind::Purchase(view) => Self::Purchase(get(view)?),
            Kind::Story(reply) => Self::GameHistory(get(reply.story)?),
            Kind::StepProof(reply) => Self::StepProof(get(reply.proof)?),
            Kind::Transcripts(page) => Self::Transcripts(get(page)?),
            Kind::Access(access) => Self::Access(get(access)?),
            Kind::Refused(refusal) => Self::Refused(get(refusal)?),
            Kind::Missing(page) => Self::Missing(Page::<AnswerNo>::from_proto(page)?.items),
            Kind::ClaimNotes(page) => Self::ClaimNotes(get(page)?),
            Kind::Overturned(page) => Self::Overturned(get(page)?),
            Kind::Refunds(refunds) => Self::Refunds(get(refunds)?),
            Kind::LateServers(page) => Self::LateServers(get(page)?),
            Kind::Duties(page) => Self::PendingMoves(get(page)?),
            Kind::OwedMoves(page) => Self::OwedMoves(get(page)?),
        })
    }
}

impl Convert<Option<answer_query::Answer>> for AnswerRef {
    fn to_proto(&self) -> Option<answer_query::Answer> {
        Some(match self {
            Self::Id(id) => answer_query::Answer::Id(id.to_proto()),
            Self::No(no) => answer_query::Answer::No(no.0),
        })
    }

    fn from_proto(answer: Option<answer_query::Answer>) -> Converted<Self> {
        match answer.ok_or(UNKNOWN_CASE)? {
            answer_query::Answer::Id(id) => get(id).map(Self::Id),
            answer_query::Answer::No(no) => get(no).map(Self::No),
        }
    }
}

impl Convert<proto::Scope> for Scope {
    fn to_proto(&self) -> proto::Scope {
        match self {
            Self::From(first) => proto::Scope { first: Some(first.0), only: vec![] },
            Self::Only(answers) => proto::Scope { first: None, only: answers.to_proto() },
        }
    }

    fn from_proto(proto::Scope { first, only }: proto::Scope) -> Converted<Self> {
        match first {
            Some(first) => get(first).map(Self::From),
            None => get(only).map(Self::Only),
        }
    }
}

required!(Scope => Scope);

impl Convert<Option<duty::Turn>> for Turn {
    fn to_proto(&self) -> Option<duty::Turn> {
        Some(match self {
            Self::Wait => duty::Turn::Wait(Nothing {}),
            Self::Reply(dissection) => duty::Turn::Reply(dissection.to_proto()),
            Self::Audit => duty::Turn::Audit(Nothing {}),
            Self::Prove => duty::Turn::Prove(Nothing {}),
        })
    }

    fn from_proto(turn: Option<duty::Turn>) -> Converted<Self> {
        Ok(match turn.ok_or(UNKNOWN_CASE)? {
            duty::Turn::Wait(_) => Self::Wait,
            duty::Turn::Reply(dissection) => Self::Reply(get(dissection)?),
            duty::Turn::Audit(_) => Self::Audit,
            duty::Turn::Prove(_) => Self::Prove,
        })
    }
}
