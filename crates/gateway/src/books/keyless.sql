-- One row for each recent purchase of a request with no Idempotency-Key. `keyless.rs` states the rule.
CREATE TABLE IF NOT EXISTS keyless (
    nonce BLOB PRIMARY KEY,
    fingerprint BLOB NOT NULL,
    -- When a request last took the purchase or let go of it.
    touched_s INTEGER NOT NULL,

    -- The gateway of the last request to take it, or 0 if no request holds it.
    gateway INTEGER NOT NULL,
    holders INTEGER NOT NULL DEFAULT 0,
    -- Rises whenever it is taken while free, so that a request which was given up for dead frees nothing.
    term INTEGER NOT NULL DEFAULT 0,
    -- The last request to take it, and its retry count if it had one.
    taker INTEGER,
    retry_count INTEGER,
    -- The request that made it, for as long as no other has taken it.
    maker INTEGER,

    -- How often its answer may have gone out, in a response or by its id.
    sendings INTEGER NOT NULL DEFAULT 0,
    -- The one request that may send it without being a marked retry of a fixed text.
    sender INTEGER,
    -- The request that made the first sending, and so may take that back.
    first_sender INTEGER,

    -- A `Standing`, and when the judge was last asked whether it has a claim.
    standing INTEGER NOT NULL,
    asked_s INTEGER NOT NULL DEFAULT 0,
    -- Whether its stream may have been closed, and whether its answer is known to be whole all the same.
    is_closed BOOLEAN NOT NULL DEFAULT false,
    is_whole BOOLEAN NOT NULL DEFAULT false,
    -- Whether the only server that it may use has answered a retry with a claim that the judge refused.
    is_stuck BOOLEAN NOT NULL DEFAULT false
);
CREATE INDEX IF NOT EXISTS keyless_by_holder ON keyless (fingerprint, gateway, sendings, standing, touched_s);
CREATE INDEX IF NOT EXISTS keyless_by_request ON keyless (fingerprint, touched_s);
CREATE INDEX IF NOT EXISTS keyless_by_age ON keyless (touched_s);

-- A hash of the request that first ordered each answer. It tells a retry whatever prompt a later release makes of it.
CREATE TABLE IF NOT EXISTS requests (
    id BLOB PRIMARY KEY,
    hash BLOB NOT NULL
) WITHOUT ROWID;
CREATE TRIGGER IF NOT EXISTS requests_follow_purchases AFTER DELETE ON purchases BEGIN
    DELETE FROM requests WHERE id = old.id;
END;

-- The log-probabilities of recent answers. The judge has none, so a retry finds them here.
CREATE TABLE IF NOT EXISTS logprobs (
    id BLOB PRIMARY KEY,
    saved_s INTEGER NOT NULL,
    -- The size of these lists and of all that were saved before them.
    total_bytes INTEGER NOT NULL UNIQUE,
    lists BLOB NOT NULL
);
CREATE INDEX IF NOT EXISTS logprobs_by_age ON logprobs (saved_s);
