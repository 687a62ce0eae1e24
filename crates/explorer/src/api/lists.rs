//! Lists of answers and games, a page at a time, and searching.

use axum::Json;
use axum::extract::{Path, Query};
use serde::Deserialize;
use serde_json::{Value, json};
use tollgate_archive::{Answer, Answers, Game, Party};
use tollgate_protocol::{AnswerNo, AnswerRef, PartyKey, Side};

use super::game_name;
use super::view::{Failure, PAGE_ROWS, Reply, Result, State, View, cut_page, read};

/// The most matches of each kind that a search gives.
const MATCHES: u32 = 10;

#[derive(Deserialize)]
pub struct Place {
    list: Option<String>,
    party: Option<PartyKey>,
    before: Option<AnswerNo>,
}

impl Place {
    fn before(&self) -> AnswerNo {
        self.before.unwrap_or(AnswerNo(u64::MAX))
    }

    fn list(&self) -> Option<Answers> {
        Some(match (self.list.as_deref().unwrap_or("all"), self.party) {
            ("all", None) => Answers::All,
            ("pending", None) => Answers::Pending,
            ("final", None) => Answers::Final,
            ("overturned", None) => Answers::Overturned,
            ("challenged", None) => Answers::Challenged,
            ("in-audit", None) => Answers::AuditOpen,
            ("audited", None) => Answers::AuditPassed,
            ("unaudited", None) => Answers::Unaudited,
            ("sold", Some(key)) => Answers::SoldBy(key),
            ("overturned", Some(key)) => Answers::OverturnedOf(key),
            ("disputed", Some(key)) => Answers::DisputedOf(key),
            ("bought", Some(key)) => Answers::BoughtBy(key),
            ("audits", Some(key)) => Answers::AuditedBy(key),
            _ => return None,
        })
    }
}

pub async fn answers(explorer: State, place: Query<Place>) -> Reply {
    let list = place.list().ok_or(Failure::missing("There is no such list."))?;
    read(explorer, move |view| {
        let mut answers = view.archive.answers(list, place.before(), PAGE_ROWS + 1)?;
        let next = cut_page(&mut answers, |answer| answer.receipt.answer);
        Ok(Json(json!({"rows": view.summaries(&answers)?, "next": next})))
    })
    .await
}

#[derive(Deserialize)]
pub struct GamesPlace {
    /// An answer's number, with the suffix of one of the party's games on it or without.
    before: Option<String>,
}

pub async fn games_of(
    explorer: State,
    Path(key): Path<PartyKey>,
    place: Query<GamesPlace>,
) -> Reply {
    let before = match place.before.as_deref() {
        Some(name) => {
            let (answer, side, serial) =
                game_name::split(name).unwrap_or((name, Side::Challenger, 0));
            (AnswerNo(answer.parse().map_err(|_| Failure::BAD_PAGE)?), side, serial)
        }
        None => (AnswerNo(u64::MAX), Side::Challenger, 0),
    };
    read(explorer, move |view| {
        let mut games = view.archive.games_of(key, before, PAGE_ROWS + 1)?;
        let next =
            cut_page(&mut games, |it| format!("{}{}", it.answer.0, game_name::suffix(it.id())));
        let rows = games.iter().filter_map(|game| view.game_with_answer(game).transpose());
        Ok(Json(json!({"rows": rows.collect::<Result<Value>>()?, "next": next})))
    })
    .await
}

#[derive(Deserialize)]
pub struct Search {
    q: String,
}

pub async fn search(explorer: State, search: Query<Search>) -> Reply {
    read(explorer, move |view| {
        let mut found = view.archive.search(&search.q, MATCHES)?;
        let start = search.q.trim().to_lowercase();
        let watchers = view.explorer.config.watchers.iter();
        let named = watchers.filter(|(_, name)| name.to_lowercase().starts_with(&start));
        for (&key, _) in named.filter(|_| !start.is_empty()).take(MATCHES as usize) {
            if found.parties.iter().all(|party| party.key != key) {
                found.parties.push(Party { key, name: None });
            }
        }
        Ok(Json(json!({
            "answers": view.summaries(&found.answers)?,
            "parties": Vec::from_iter(found.parties.iter().map(|party| view.party(party))),
        })))
    })
    .await
}

impl View {
    fn summaries(&self, answers: &[Answer]) -> Result<Value> {
        answers.iter().map(|answer| self.summary(answer)).collect()
    }

    /// None while its answer waits to be copied from a snapshot.
    fn game_with_answer(&self, game: &Game) -> Result<Option<Value>> {
        let Some(answer) = self.archive.answer(AnswerRef::No(game.answer))? else {
            return Ok(None);
        };
        let mut row = self.game(&answer, game)?;
        row["answer"] = self.summary(&answer)?;
        Ok(Some(row))
    }
}
