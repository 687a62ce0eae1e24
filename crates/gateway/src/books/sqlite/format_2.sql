-- The schema of format 2, for the tests of its migration.
-- One row for each answer that has been ordered. It is written before the order is signed.
CREATE TABLE purchases (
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
    -- Whether that is the same for all its orders.
    has_one_price INTEGER NOT NULL DEFAULT 1,
    -- The tag of its order, if it has had just one, and whether that has turned out never to have been sent.
    only_order BLOB,
    is_withdrawn INTEGER NOT NULL DEFAULT 0,
    -- The price of a claim that was seen to end in a stop token.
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
    refunded INTEGER,
    overturned INTEGER,
    cost INTEGER NOT NULL DEFAULT 0,
    -- The log time at which the answer was first seen to be settled.
    settled_at INTEGER,
    -- Whether only a new history can change the claim.
    is_closed INTEGER NOT NULL DEFAULT 0,
    -- Whether the answer has fallen, and no webhook has accepted that news.
    webhook_due INTEGER NOT NULL DEFAULT 0
);
CREATE INDEX open_orders ON purchases (user, key_name) WHERE serial IS NULL AND NOT is_closed;
CREATE INDEX answers_of_key ON purchases (user, key_name, serial) WHERE serial IS NOT NULL;
CREATE INDEX overturned_of_key ON purchases (user, key_name, serial) WHERE overturned;
CREATE INDEX answers_by_number ON purchases (number) WHERE number IS NOT NULL;
CREATE INDEX looks ON purchases (look_at_s) WHERE look_at_s IS NOT NULL;
CREATE INDEX unclosed ON purchases (entry) WHERE NOT is_closed;
CREATE INDEX webhooks_due ON purchases (serial) WHERE webhook_due;

-- `credits` is the cost of all of a spender's purchases. `dropped` is the part whose rows have been pruned.
CREATE TABLE spending (
    user BLOB NOT NULL,
    key_name TEXT NOT NULL,
    credits INTEGER NOT NULL,
    dropped INTEGER NOT NULL,
    PRIMARY KEY (user, key_name)
) WITHOUT ROWID;

-- What a request under way has set aside for one purchase: credits, or its nonce for the answer `id`.
CREATE TABLE holds (
    name INTEGER PRIMARY KEY,
    user BLOB NOT NULL,
    key_name TEXT NOT NULL,
    nonce BLOB NOT NULL,
    -- Falls by what the purchase pays, and rises by what comes back, so that a refund can buy the answer again.
    credits INTEGER NOT NULL,
    id BLOB,
    renewed_s INTEGER NOT NULL
);
CREATE INDEX holds_of_key ON holds (user, key_name);
CREATE INDEX holds_of_nonce ON holds (nonce);

-- The purchases with no Idempotency-Key whose results have reached no client, and the address of the gateway that has each.
CREATE TABLE unfinished (
    nonce BLOB PRIMARY KEY,
    gateway TEXT NOT NULL,
    user BLOB NOT NULL,
    fingerprint BLOB NOT NULL,
    tried_s INTEGER NOT NULL
) WITHOUT ROWID;
CREATE INDEX unfinished_by_age ON unfinished (tried_s);

-- The hash of each webhook's URL, and the overturned answers that it has yet to accept.
CREATE TABLE webhooks (webhook BLOB PRIMARY KEY) WITHOUT ROWID;
CREATE TABLE notices (
    notice INTEGER PRIMARY KEY,
    id BLOB NOT NULL,
    webhook BLOB NOT NULL,
    failures INTEGER NOT NULL DEFAULT 0,
    post_at_s INTEGER NOT NULL DEFAULT 0,
    UNIQUE (id, webhook)
);
CREATE INDEX notices_due ON notices (webhook, post_at_s);

-- How much has been taken over from each file of format 1.
CREATE TABLE imports (
    file TEXT PRIMARY KEY,
    last_serial INTEGER NOT NULL,
    last_order_s INTEGER NOT NULL
) WITHOUT ROWID;

-- The overturned answers that the webhook of each such file had yet to accept.
CREATE TABLE earlier_notices (id BLOB NOT NULL, file TEXT NOT NULL);

-- The judge's epoch in which rows were closed.
CREATE TABLE history (epoch INTEGER);
INSERT INTO history VALUES (NULL);

-- The answers whose rows or notices have lately changed, for a spare to follow. No two logs have one `mark`.
CREATE TABLE changes (
    revision INTEGER PRIMARY KEY,
    id BLOB NOT NULL,
    user BLOB,
    key_name TEXT,
    mark INTEGER NOT NULL DEFAULT (random())
);

-- Written only to find out whether the disk takes writes.
CREATE TABLE probe (only INTEGER PRIMARY KEY, filler BLOB NOT NULL);

CREATE TRIGGER charge AFTER INSERT ON purchases BEGIN
    INSERT INTO spending VALUES (new.user, new.key_name, new.cost, 0)
    ON CONFLICT DO UPDATE SET credits = credits + new.cost;
END;
CREATE TRIGGER correct AFTER UPDATE OF cost ON purchases BEGIN
    UPDATE spending SET credits = credits - old.cost + new.cost
    WHERE user = new.user AND key_name = new.key_name;
    UPDATE holds SET credits = credits + old.cost - new.cost WHERE nonce = new.nonce;
END;
CREATE TRIGGER carry_forward AFTER DELETE ON purchases BEGIN
    UPDATE spending SET dropped = dropped + old.cost WHERE user = old.user AND key_name = old.key_name;
    DELETE FROM notices WHERE id = old.id;
END;

CREATE TRIGGER purchases_insert AFTER INSERT ON purchases BEGIN
    INSERT INTO changes (id, user, key_name) VALUES (new.id, new.user, new.key_name);
END;
CREATE TRIGGER purchases_update AFTER UPDATE ON purchases BEGIN
    INSERT INTO changes (id, user, key_name) VALUES (new.id, new.user, new.key_name);
END;
CREATE TRIGGER purchases_delete AFTER DELETE ON purchases BEGIN
    INSERT INTO changes (id, user, key_name) VALUES (old.id, old.user, old.key_name);
END;
CREATE TRIGGER notices_insert AFTER INSERT ON notices BEGIN
    INSERT INTO changes (id) VALUES (new.id);
END;
CREATE TRIGGER notices_delete AFTER DELETE ON notices BEGIN
    INSERT INTO changes (id) VALUES (old.id);
END;
PRAGMA user_version = 2;
