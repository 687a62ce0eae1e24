//! The operator's register of redemptions: a file beside its key, which numbers all that it is to pay.
//!
//! A redemption is shown only once it is in that file, so the file has all that may have been paid. Its numbers go
//! on through any restore. A second file has its tally, which shows if the register has been lost or put back.

use std::path::Path;
use std::{fs, io};

use anyhow::{Context, ensure};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tollgate_protocol::{Credits, PartyKey, Redeemed, Redemption, Reference};

use super::record::save_json;

pub const REGISTER: &str = "redemptions.json";
const TALLY: &str = "redemptions-tally.json";

/// One redemption, in the file and in the list.
#[derive(Serialize, Deserialize)]
pub struct Entry {
    pub number: usize,
    pub id: String,
    pub key: PartyKey,
    pub credits: Credits,
    pub memo: String,
    reference: String,
}

#[derive(Serialize, Deserialize)]
struct Register {
    redemptions: Vec<Entry>,
}

/// How things stood at the last listing that withheld nothing.
#[derive(Clone, Copy, Default, PartialEq, Serialize, Deserialize)]
pub struct Tally {
    /// The epoch of the judge's history.
    pub epoch: u64,
    /// The sum of the register.
    pub listed: Credits,
    /// What the judge could not burn again.
    pub short: Credits,
    /// What has been listed, and is now known neither to the register nor to the judge.
    pub forgotten: Credits,
}

impl Tally {
    pub fn read(dir: &Path) -> anyhow::Result<Option<Self>> {
        read_json(&dir.join(TALLY))
    }

    pub fn save(&self, dir: &Path) -> anyhow::Result<()> {
        save_json(dir, TALLY, self).with_context(|| format!("cannot write {TALLY}"))
    }
}

/// None if there is no such file.
pub fn read_register(dir: &Path) -> anyhow::Result<Option<Vec<Redeemed>>> {
    let path = dir.join(REGISTER);
    let Some(Register { redemptions }) = read_json(&path)? else { return Ok(None) };
    let checked = (1..).zip(redemptions).map(|(number, entry)| entry.checked(number));
    checked.collect::<anyhow::Result<_>>().map(Some).with_context(|| unreadable(&path))
}

pub fn save_register(dir: &Path, register: &[Redeemed]) -> anyhow::Result<()> {
    let register = Register { redemptions: entries(register, 0) };
    save_json(dir, REGISTER, &register).with_context(|| format!("cannot write {REGISTER}"))
}

fn read_json<T: DeserializeOwned>(path: &Path) -> anyhow::Result<Option<T>> {
    let read = match fs::read(path) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
        text => text.and_then(|text| Ok(Some(serde_json::from_slice(&text)?))),
    };
    read.with_context(|| unreadable(path))
}

fn unreadable(path: &Path) -> String {
    format!("cannot read {}; put back a copy", path.display())
}

/// Those whose numbers are above `after`.
pub fn entries(register: &[Redeemed], after: usize) -> Vec<Entry> {
    let entry = |(number, it): (usize, &Redeemed)| Entry {
        number,
        id: it.id().to_string(),
        key: it.party,
        credits: it.redemption.amount,
        memo: it.redemption.memo.clone(),
        reference: hex::encode(it.redemption.reference.0),
    };
    (1..).zip(register).skip(after).map(entry).collect()
}

impl Entry {
    fn checked(self, number: usize) -> anyhow::Result<Redeemed> {
        let reference = Reference(hex::FromHex::from_hex(&self.reference)?);
        let redemption = Redemption { amount: self.credits, reference, memo: self.memo };
        let redeemed = Redeemed { party: self.key, redemption, short: Credits::ZERO };
        let is_whole = self.number == number && self.id == redeemed.id().to_string();
        ensure!(is_whole, "number {number} is damaged");
        Ok(redeemed)
    }
}
