-- These tables are SQLite's, and by `postgres/dialect.rs` also PostgreSQL's.

-- One row for each answer that has been ordered. It is written before the order is signed.
CREATE TABLE IF NOT EXISTS purchases (
    entry INTEGER PRIMARY KEY,
    id BLOB NOT NULL UNIQUE,
    user BLOB NOT NULL,
    key_name TEXT NOT NULL,
    request_id TEXT NOT NULL,
    created_s INTEGER NOT NULL,
    model TEXT NOT NULL,
    shape BLOB,
    -- The first nonce of the purchase. At most one of the open orders that share it can be claimed.
    nonce BLOB,
    -- The most that a claim can cost.
    reserved INTEGER NOT NULL DEFAULT 0,
    -- Only format 2 used this and `whole_price`.
    has_one_price BOOLEAN NOT NULL DEFAULT true,
    -- The tag of its order, if it has had just one, and whether that has turned out never to have been sent.
    only_order BLOB,
    is_withdrawn BOOLEAN NOT NULL DEFAULT false,
    whole_price INTEGER,
    -- The log time from which no claim is accepted, if that is known.
    expires_at INTEGER,
    -- When to ask the judge next, if the feed would not tell of a change.
    look_at_s INTEGER,

    -- The claim's place in the lists. It is null while the order is open, and so is the rest of the claim.
    serial INTEGER UNIQUE,
    -- A claim that a restore has undone leaves this behind.
    number INTEGER,
    server BLOB,
    prompt_tokens INTEGER,
    completion_tokens INTEGER,
    price INTEGER,
    refunded BOOLEAN,
    overturned BOOLEAN,
    cost INTEGER NOT NULL DEFAULT 0,
    -- Only formats 2 and 3 used this.
    settled_at INTEGER,
    -- Whether its orders have expired after a restore has undone its claim. It means nothing while there is a claim.
    is_closed BOOLEAN NOT NULL DEFAULT false,
    -- Whether the answer has fallen, and no webhook has accepted that news.
    webhook_due BOOLEAN NOT NULL DEFAULT false,
    cached_tokens INTEGER NOT NULL DEFAULT 0,
    -- The judge's epoch at its last order, or a later one.
    epoch INTEGER,
    -- When it was last ordered here, by the books' clock. That stays the same while it costs anything.
    ordered_s INTEGER,
    -- Set if the judge has news of it. It is random, so that a reply from before later news does not clear it.
    news INTEGER
);
CREATE INDEX IF NOT EXISTS open_orders ON purchases (user, key_name) WHERE serial IS NULL AND NOT is_closed;
CREATE INDEX IF NOT EXISTS answers_of_key ON purchases (user, key_name, serial) WHERE serial IS NOT NULL;
CREATE INDEX IF NOT EXISTS overturned_of_key ON purchases (user, key_name, serial) WHERE overturned;
CREATE INDEX IF NOT EXISTS answers_by_number ON purchases (number) WHERE number IS NOT NULL;
CREATE INDEX IF NOT EXISTS looks ON purchases (look_at_s) WHERE look_at_s IS NOT NULL;
DROP INDEX IF EXISTS unclosed;
CREATE INDEX IF NOT EXISTS with_news ON purchases (news) WHERE news IS NOT NULL;
CREATE INDEX IF NOT EXISTS webhooks_due ON purchases (serial) WHERE webhook_due;

-- `credits` is the cost of all of a spender's purchases. `dropped` is the part whose rows have been pruned.
CREATE TABLE IF NOT EXISTS spending (
    user BLOB NOT NULL,
    key_name TEXT NOT NULL,
    credits INTEGER NOT NULL,
    dropped INTEGER NOT NULL,
    PRIMARY KEY (user, key_name)
) WITHOUT ROWID;

-- What a request under way has set aside for one purchase: credits, or its nonce for the answer `id`.
-- The credits are of an API key's limit, or with no `key_name` of the user's balance.
CREATE TABLE IF NOT EXISTS holds (
    name INTEGER PRIMARY KEY,
    user BLOB NOT NULL,
    key_name TEXT,
    nonce BLOB NOT NULL,
    -- Falls by what the purchase pays, and rises by what comes back, so that a refund can buy the answer again.
    credits INTEGER NOT NULL,
    id BLOB,
    -- It is -1 once its request has failed, and left it for a retry.
    renewed_s INTEGER NOT NULL,
    -- The first of the holds that were made together, for the choices of one request.
    batch INTEGER NOT NULL,
    -- When the first of those choices was ordered, or this one was left.
    owed_since_s INTEGER
);
CREATE INDEX IF NOT EXISTS holds_of_key ON holds (user, key_name);
CREATE INDEX IF NOT EXISTS holds_of_nonce ON holds (nonce);

-- Format 2's purchases with no Idempotency-Key whose results had reached no client. The first gateway to start imports them.
CREATE TABLE IF NOT EXISTS unfinished (
    nonce BLOB PRIMARY KEY,
    gateway TEXT NOT NULL,
    user BLOB NOT NULL,
    fingerprint BLOB NOT NULL,
    tried_s INTEGER NOT NULL
) WITHOUT ROWID;

-- The hash of each webhook's URL, and the overturned answers that it has yet to accept.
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

-- The files of earlier releases that have been imported, and how much of each one of format 1. Also the books' lineage.
CREATE TABLE IF NOT EXISTS imports (
    file TEXT PRIMARY KEY,
    last_serial INTEGER NOT NULL,
    last_order_s INTEGER NOT NULL
) WITHOUT ROWID;

-- The overturned answers that the webhook of each such file had yet to accept.
CREATE TABLE IF NOT EXISTS earlier_notices (id BLOB NOT NULL, file TEXT NOT NULL);

-- How far the books have followed the judge: one `Cursor`.
CREATE TABLE IF NOT EXISTS history (
    epoch INTEGER,
    closed_below INTEGER NOT NULL DEFAULT 0,
    lap INTEGER NOT NULL DEFAULT 0,
    lap_from INTEGER,
    needs_lap BOOLEAN NOT NULL DEFAULT false,
    review_below INTEGER,
    pruned_until_s INTEGER
);
INSERT INTO history (lap) SELECT 0 WHERE NOT EXISTS (SELECT 1 FROM history);

-- The number of the last owed write that each gateway has made.
CREATE TABLE IF NOT EXISTS owed_writes (gateway BIGINT PRIMARY KEY, number INTEGER NOT NULL, made_s INTEGER NOT NULL);

-- The latest commits to an SQLite file. No two commits have one `mark`. Format 3 left `id` empty, and later ones do not.
CREATE TABLE IF NOT EXISTS changes (revision INTEGER PRIMARY KEY, id BLOB NOT NULL, mark INTEGER NOT NULL);

-- The books' ancestry: a random `origin` for their beginning, and one more for each restore, copy or move, with the
-- revision from which that went its own way.
CREATE TABLE IF NOT EXISTS identity (market TEXT NOT NULL, origin INTEGER NOT NULL, since INTEGER NOT NULL);

-- The lease of each gateway. Those that started later have a higher `start`.
CREATE TABLE IF NOT EXISTS gateways (
    gateway BIGINT PRIMARY KEY,
    address TEXT,
    renewed_s BIGINT NOT NULL,
    start BIGINT NOT NULL
);

-- Written only to find out whether the disk takes writes.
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
