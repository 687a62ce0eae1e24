//! Two gateways that share a cache. Each has the real table; the files and their locks are a model.

use std::collections::BTreeMap;

use tollgate_gateway::openai::retry_table::{
    CallRecord, Fingerprint, Match, Nonce, PurchaseKey, Table, Try,
};
use tollgate_protocol::PartyKey;

pub const GATEWAYS: usize = 2;

pub struct Gateways {
    tables: [Table<()>; GATEWAYS],
    files: BTreeMap<Nonce, File>,
    /// Each record, with when it was written.
    log: Vec<(u64, CallRecord)>,
    /// How much of that each gateway has read.
    read: [usize; GATEWAYS],
    now_s: u64,
}

struct File {
    key: PurchaseKey,
    folder: usize,
    is_locked: bool,
}

/// What a request has been matched with.
#[derive(Clone, Copy)]
pub struct Ticket {
    pub gateway: usize,
    pub nonce: Nonce,
    pub is_held: bool,
}

impl Gateways {
    pub fn new(seeds: [[u8; 32]; GATEWAYS]) -> Self {
        let tables = seeds.map(Table::new);
        Self { tables, files: BTreeMap::new(), log: Vec::new(), read: [0; _], now_s: 0 }
    }

    pub fn tick(&mut self) {
        self.now_s += 1;
        for gateway in 0..GATEWAYS {
            self.with_table(gateway, |table| {
                table.tick();
                table.expire(true);
            });
        }
    }

    /// Kills a gateway, and starts the next in its folder.
    pub fn restart(&mut self, gateway: usize, seed: [u8; 32]) {
        self.tables[gateway] = Table::new(seed);
        self.read[gateway] = 0;
        self.read_log(gateway);
        let own = self.files.values_mut().filter(|file| file.folder == gateway);
        let freed = own.map(|file| {
            file.is_locked = false;
            file.key
        });
        for key in Vec::from_iter(freed) {
            self.with_table(gateway, |table| table.find(key, (), false));
        }
    }

    /// A request's body has been read.
    pub fn arrive(
        &mut self,
        gateway: usize,
        user: PartyKey,
        body: Fingerprint,
        retry_count: Option<u32>,
    ) -> Try {
        if retry_count != Some(0) {
            self.read_log(gateway);
        }
        self.with_table(gateway, |table| table.begin_try(user, body, retry_count))
    }

    pub fn take(&mut self, gateway: usize, request: &Try) -> Ticket {
        let is_free_at_a_peer = |file: &&File| {
            file.folder != gateway && !file.is_locked && file.key == request.key(file.key.nonce)
        };
        let found = self.files.values().filter(is_free_at_a_peer).map(|file| file.key);
        for key in Vec::from_iter(found.filter(|_| !request.is_first())) {
            self.with_table(gateway, |table| table.find(key, (), false));
        }
        loop {
            let nonce = match self.with_table(gateway, |table| table.choose(request)) {
                Match::Repeat(nonce) => return Ticket { gateway, nonce, is_held: false },
                Match::New(nonce, ()) => nonce,
                Match::Resume(nonce, ()) => {
                    if self.files.get(&nonce).is_none_or(|file| file.is_locked) {
                        self.with_table(gateway, |table| table.finish(nonce));
                        continue;
                    }
                    if !self.with_table(gateway, |table| table.confirm(request, nonce)) {
                        self.with_table(gateway, |table| table.leave(nonce));
                        continue;
                    }
                    nonce
                }
            };
            let file = File { key: request.key(nonce), folder: gateway, is_locked: true };
            self.files.insert(nonce, file);
            return Ticket { gateway, nonce, is_held: true };
        }
    }

    /// The response has been written.
    pub fn finish(&mut self, Ticket { gateway, nonce, is_held }: Ticket) {
        if is_held {
            self.with_table(gateway, |table| table.finish(nonce));
            self.files.remove(&nonce);
        }
    }

    /// The gateway has seen the client leave.
    pub fn leave(&mut self, Ticket { gateway, nonce, is_held }: Ticket) {
        if is_held {
            self.files.entry(nonce).and_modify(|file| file.is_locked = false);
            self.with_table(gateway, |table| table.leave(nonce));
        }
    }

    pub fn void(&mut self, ticket: Ticket) {
        self.with_table(ticket.gateway, |table| table.void(ticket.nonce));
        self.finish(ticket);
    }

    fn read_log(&mut self, gateway: usize) {
        let from = std::mem::replace(&mut self.read[gateway], self.log.len());
        // The files of a log are read in no order.
        for place in (from..self.log.len()).rev() {
            let (at_s, record) = self.log[place].clone();
            let age_s = self.now_s - at_s;
            self.with_table(gateway, |table| table.learn(record, age_s));
        }
    }

    fn with_table<T>(&mut self, gateway: usize, change: impl FnOnce(&mut Table<()>) -> T) -> T {
        let table = &mut self.tables[gateway];
        let result = change(table);
        self.log.extend(table.poll_records().into_iter().map(|record| (self.now_s, record)));
        for PurchaseKey { nonce, .. } in table.poll_forgotten() {
            if self.files.get(&nonce).is_some_and(|it| it.folder == gateway && !it.is_locked) {
                self.files.remove(&nonce);
            }
        }
        result
    }
}
