//! Accounts: servers, watchers and buyers.

use axum::Json;
use axum::extract::{Path, Query};
use serde::Deserialize;
use serde_json::{Value, json};
use tollgate_archive::{Account, Earnings, Parties, Party};
use tollgate_protocol::{Offer, PartyKey, Root};

use super::view::{Failure, PAGE_ROWS, Reply, State, View, cut_page, read};

#[derive(Deserialize)]
pub struct Place {
    list: String,
    after: Option<PartyKey>,
}

pub async fn list(explorer: State, place: Query<Place>) -> Reply {
    let list = match place.list.as_str() {
        "servers" => Parties::Servers,
        "watchers" => Parties::Watchers,
        "all" => Parties::All,
        _ => return Err(Failure::missing("There is no such list.")),
    };
    read(explorer, move |view| {
        let mut accounts = view.archive.accounts(list, place.after, PAGE_ROWS + 1)?;
        let next = cut_page(&mut accounts, |(party, _)| party.key);
        let rows = Vec::from_iter(accounts.iter().map(|account| view.account(account)));
        Ok(Json(json!({"rows": rows, "next": next})))
    })
    .await
}

pub async fn account(explorer: State, Path(key): Path<String>) -> Reply {
    let missing = || Failure::missing("The mirror has no account with this key.");
    let key = key.parse().map_err(|_| missing())?;
    read(explorer, move |view| {
        let mut body = view.account(&view.archive.account(key)?.ok_or_else(missing)?);
        let Earnings { earned, pending, refunded, lost } = view.archive.earnings(key)?;
        body["sales"] =
            json!({"earned": earned, "pending": pending, "refunded": refunded, "lost": lost});
        Ok(Json(body))
    })
    .await
}

impl View {
    fn account(&self, (party, account): &(Party, Account)) -> Value {
        let Account { funds, record, .. } = account;
        let is_listed = account.is_bonded && self.archive.head.now < account.offer_expires_at;
        let offer = |offer: &Offer| {
            json!({
                "model": self.model_name(offer.model),
                "endpoint": offer.endpoint,
                "prompt_price": offer.tariff.prompt_token,
                "output_price": offer.tariff.output_token,
                "is_listed": is_listed,
            })
        };
        json!({
            "party": self.party(party),
            "is_server": account.is_server(),
            "is_watcher": account.is_watcher(),
            "balance": funds.balance,
            "escrowed": funds.escrowed,
            "stake": funds.stake,
            "locked": funds.locked,
            "issued": funds.total_issued,
            "claimed": record.claimed,
            "final": record.paid,
            "overturned": record.overturned,
            "challenges_won": record.challenges_won,
            "challenges_lost": record.challenges_lost,
            "audits_passed": record.audits_passed,
            "seats_lost": record.seats_lost,
            "seats": Vec::from_iter(account.seats.iter().map(|&model| self.model_name(model))),
            "owed_moves": account.owed_moves,
            "speed": account.speed.floors(),
            "standby": account.standby,
            "offer": account.offer.as_ref().map(offer),
        })
    }

    fn model_name(&self, root: Root) -> Option<&str> {
        self.models.iter().find(|manifest| manifest.root() == root).map(|it| it.name.as_str())
    }
}
