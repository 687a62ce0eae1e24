-- One row for each recent purchase of a request with no Idempotency-Key. `keyless.rs` states the rule.
CREATE TABLE IF NOT EXISTS keyless (
    nonce BLOB PRIMARY KEY,
    fingerprint BLOB NOT NULL,
    -- When the purchase was last taken while free, or came free.
    touched_s INTEGER NOT NULL,

    -- The gateway of a request that holds it, or 0 if none does.
    gateway INTEGER NOT NULL,
    -- Only format 3 used these three.
    holders INTEGER NOT NULL DEFAULT 0,
    term INTEGER NOT NULL DEFAULT 0,
    taker INTEGER,
    -- The retry count of the last request to take it, if that had one.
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

-- One row for each request that holds such a purchase.
CREATE TABLE IF NOT EXISTS keyless_holders (
    nonce BLOB NOT NULL,
    token INTEGER NOT NULL,
    gateway INTEGER NOT NULL,
    -- Whether its client has closed its stream.
    has_closed BOOLEAN NOT NULL DEFAULT false,
    -- Whether it has marked the answer as sent, and is not known to have written any of it.
    is_sending BOOLEAN NOT NULL DEFAULT false,
    -- The like request that waits to see whether it does, and when that last looked.
    waiter INTEGER,
    waited_s INTEGER NOT NULL DEFAULT 0,
    PRIMARY KEY (nonce, token)
) WITHOUT ROWID;

-- Each try's latest order for an answer that has no claim yet, with or without a key. `visits.rs` states the rules.
CREATE TABLE IF NOT EXISTS visits (
    id BLOB NOT NULL,
    -- As in `signed_tokens`.
    attempt BLOB NOT NULL,
    gateway INTEGER NOT NULL,
    server BLOB NOT NULL,
    -- A hash of what the order asks beyond its answer: an audit, and its stop strings.
    terms BLOB NOT NULL,
    -- The log time from which the order cannot be claimed.
    expires_at INTEGER NOT NULL,
    -- Whether the try has left that server, or another has found that the server fails.
    is_over BOOLEAN NOT NULL DEFAULT false,
    -- The most tokens that the try may have streamed, from any server.
    tokens INTEGER NOT NULL DEFAULT 0,
    PRIMARY KEY (id, attempt)
) WITHOUT ROWID;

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

-- How many requests for answers a customer's key has made in each recent second.
CREATE TABLE IF NOT EXISTS recent_requests (
    key_name TEXT NOT NULL,
    at_s INTEGER NOT NULL,
    requests INTEGER NOT NULL,
    PRIMARY KEY (key_name, at_s)
) WITHOUT ROWID;
