-- The schema of format 3, for the tests of its migration.

CREATE TABLE IF NOT EXISTS purchases (
    entry INTEGER PRIMARY KEY,
    id BLOB NOT NULL UNIQUE,
    user BLOB NOT NULL,
    key_name TEXT NOT NULL,
    request_id TEXT NOT NULL,
    created_s INTEGER NOT NULL,
    model TEXT NOT NULL,
    shape BLOB,
    nonce BLOB,
    reserved INTEGER NOT NULL DEFAULT 0,
    has_one_price BOOLEAN NOT NULL DEFAULT true,
    only_order BLOB,
    is_withdrawn BOOLEAN NOT NULL DEFAULT false,
    whole_price INTEGER,
    expires_at INTEGER,
    look_at_s INTEGER,

    serial INTEGER UNIQUE,
    number INTEGER,
    server BLOB,
    prompt_tokens INTEGER,
    completion_tokens INTEGER,
    price INTEGER,
    refunded BOOLEAN,
    overturned BOOLEAN,
    cost INTEGER NOT NULL DEFAULT 0,
    settled_at INTEGER,
    is_closed BOOLEAN NOT NULL DEFAULT false,
    webhook_due BOOLEAN NOT NULL DEFAULT false,
    cached_tokens INTEGER NOT NULL DEFAULT 0,
    epoch INTEGER
);
CREATE INDEX IF NOT EXISTS open_orders ON purchases (user, key_name) WHERE serial IS NULL AND NOT is_closed;
CREATE INDEX IF NOT EXISTS answers_of_key ON purchases (user, key_name, serial) WHERE serial IS NOT NULL;
CREATE INDEX IF NOT EXISTS overturned_of_key ON purchases (user, key_name, serial) WHERE overturned;
CREATE INDEX IF NOT EXISTS answers_by_number ON purchases (number) WHERE number IS NOT NULL;
CREATE INDEX IF NOT EXISTS looks ON purchases (look_at_s) WHERE look_at_s IS NOT NULL;
CREATE INDEX IF NOT EXISTS unclosed ON purchases (entry) WHERE NOT is_closed;
CREATE INDEX IF NOT EXISTS webhooks_due ON purchases (serial) WHERE webhook_due;

CREATE TABLE IF NOT EXISTS spending (
    user BLOB NOT NULL,
    key_name TEXT NOT NULL,
    credits INTEGER NOT NULL,
    dropped INTEGER NOT NULL,
    PRIMARY KEY (user, key_name)
) WITHOUT ROWID;

CREATE TABLE IF NOT EXISTS holds (
    name INTEGER PRIMARY KEY,
    user BLOB NOT NULL,
    key_name TEXT,
    nonce BLOB NOT NULL,
    credits INTEGER NOT NULL,
    id BLOB,
    renewed_s INTEGER NOT NULL,
    batch INTEGER NOT NULL,
    owed_since_s INTEGER
);
CREATE INDEX IF NOT EXISTS holds_of_key ON holds (user, key_name);
CREATE INDEX IF NOT EXISTS holds_of_nonce ON holds (nonce);

CREATE TABLE IF NOT EXISTS unfinished (
    nonce BLOB PRIMARY KEY,
    gateway TEXT NOT NULL,
    user BLOB NOT NULL,
    fingerprint BLOB NOT NULL,
    tried_s INTEGER NOT NULL
) WITHOUT ROWID;

CREATE TABLE IF NOT EXISTS webhooks (webhook BLOB PRIMARY KEY) WITHOUT ROWID;
CREATE TABLE IF NOT EXISTS notices (
    notice INTEGER PRIMARY KEY,
    id BLOB NOT NULL,
    webhook BLOB NOT NULL,
    failures INTEGER NOT NULL DEFAULT 0,
    post_at_s INTEGER NOT NULL DEFAULT 0,
    UNIQUE (id, webhook)
);
CREATE INDEX IF NOT EXISTS notices_due ON notices (webhook, post_at_s);

CREATE TABLE IF NOT EXISTS imports (
    file TEXT PRIMARY KEY,
    last_serial INTEGER NOT NULL,
    last_order_s INTEGER NOT NULL
) WITHOUT ROWID;

CREATE TABLE IF NOT EXISTS earlier_notices (id BLOB NOT NULL, file TEXT NOT NULL);

CREATE TABLE IF NOT EXISTS history (epoch INTEGER);
INSERT INTO history SELECT NULL WHERE NOT EXISTS (SELECT 1 FROM history);

CREATE TABLE IF NOT EXISTS changes (revision INTEGER PRIMARY KEY, id BLOB NOT NULL, mark INTEGER NOT NULL);

CREATE TABLE IF NOT EXISTS identity (market TEXT NOT NULL, origin INTEGER NOT NULL, since INTEGER NOT NULL);

CREATE TABLE IF NOT EXISTS gateways (
    gateway BIGINT PRIMARY KEY,
    address TEXT,
    renewed_s BIGINT NOT NULL,
    start BIGINT NOT NULL
);

CREATE TABLE IF NOT EXISTS probe ("only" INTEGER PRIMARY KEY, filler BLOB NOT NULL);

CREATE TRIGGER IF NOT EXISTS charge AFTER INSERT ON purchases BEGIN
    INSERT INTO spending VALUES (new.user, new.key_name, new.cost, 0)
    ON CONFLICT (user, key_name) DO UPDATE SET credits = spending.credits + new.cost;
END;
CREATE TRIGGER IF NOT EXISTS correct AFTER UPDATE OF cost ON purchases BEGIN
    UPDATE spending SET credits = credits - old.cost + new.cost
    WHERE user = new.user AND key_name = new.key_name;
    UPDATE holds SET credits = credits + old.cost - new.cost WHERE nonce = new.nonce;
END;
CREATE TRIGGER IF NOT EXISTS carry_forward AFTER DELETE ON purchases BEGIN
    UPDATE spending SET dropped = dropped + old.cost WHERE user = old.user AND key_name = old.key_name;
    DELETE FROM notices WHERE id = old.id;
END;
CREATE TABLE IF NOT EXISTS signed_tokens (
    attempt BLOB NOT NULL,
    position INTEGER NOT NULL,
    user BLOB NOT NULL,
    id BLOB NOT NULL,
    expires_at INTEGER NOT NULL,
    excerpt BLOB NOT NULL,
    PRIMARY KEY (attempt, position)
) WITHOUT ROWID;
CREATE TABLE IF NOT EXISTS keyless (
    nonce BLOB PRIMARY KEY,
    fingerprint BLOB NOT NULL,
    touched_s INTEGER NOT NULL,

    gateway INTEGER NOT NULL,
    holders INTEGER NOT NULL DEFAULT 0,
    term INTEGER NOT NULL DEFAULT 0,
    taker INTEGER,
    retry_count INTEGER,
    maker INTEGER,

    sendings INTEGER NOT NULL DEFAULT 0,
    sender INTEGER,
    first_sender INTEGER,

    standing INTEGER NOT NULL,
    asked_s INTEGER NOT NULL DEFAULT 0,
    is_closed BOOLEAN NOT NULL DEFAULT false,
    is_whole BOOLEAN NOT NULL DEFAULT false,
    is_stuck BOOLEAN NOT NULL DEFAULT false
);
CREATE INDEX IF NOT EXISTS keyless_by_holder ON keyless (fingerprint, gateway, sendings, standing, touched_s);
CREATE INDEX IF NOT EXISTS keyless_by_request ON keyless (fingerprint, touched_s);
CREATE INDEX IF NOT EXISTS keyless_by_age ON keyless (touched_s);

CREATE TABLE IF NOT EXISTS requests (
    id BLOB PRIMARY KEY,
    hash BLOB NOT NULL
) WITHOUT ROWID;
CREATE TRIGGER IF NOT EXISTS requests_follow_purchases AFTER DELETE ON purchases BEGIN
    DELETE FROM requests WHERE id = old.id;
END;

CREATE TABLE IF NOT EXISTS logprobs (
    id BLOB PRIMARY KEY,
    saved_s INTEGER NOT NULL,
    total_bytes INTEGER NOT NULL UNIQUE,
    lists BLOB NOT NULL
);
CREATE INDEX IF NOT EXISTS logprobs_by_age ON logprobs (saved_s);
CREATE TABLE IF NOT EXISTS proofs (
    id BLOB PRIMARY KEY,
    user BLOB NOT NULL,
    key_name TEXT NOT NULL,
    kept_until_s INTEGER,
    fetch_at_s INTEGER,
    file TEXT
);
CREATE INDEX IF NOT EXISTS proofs_to_fetch ON proofs (fetch_at_s) WHERE fetch_at_s IS NOT NULL;
CREATE INDEX IF NOT EXISTS proofs_by_age ON proofs (kept_until_s) WHERE kept_until_s IS NOT NULL;
CREATE TABLE IF NOT EXISTS customers (
    hash BLOB PRIMARY KEY,
    key_name TEXT NOT NULL UNIQUE,
    user BLOB NOT NULL,
    manager TEXT NOT NULL,
    created_s INTEGER NOT NULL,
    terms TEXT NOT NULL,
    is_revoked BOOLEAN NOT NULL DEFAULT false,
    period_s INTEGER NOT NULL DEFAULT 0,
    spent_before INTEGER NOT NULL DEFAULT 0,
    minute INTEGER NOT NULL DEFAULT 0,
    requests INTEGER NOT NULL DEFAULT 0
);
CREATE INDEX IF NOT EXISTS customers_of_manager ON customers (user, manager, key_name);
