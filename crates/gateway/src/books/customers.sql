-- The API keys that have been made through `/v1/keys`. Each is known only by its hash.
CREATE TABLE IF NOT EXISTS customers (
    hash BLOB PRIMARY KEY,
    -- What its usage is recorded under.
    key_name TEXT NOT NULL UNIQUE,
    -- The key of the file that has made it, by a hash of its secret.
    user BLOB NOT NULL,
    manager TEXT NOT NULL,
    created_s INTEGER NOT NULL,
    -- Its `Terms`, as JSON.
    terms TEXT NOT NULL,
    is_revoked BOOLEAN NOT NULL DEFAULT false,
    -- Only format 3 used these two.
    period_s INTEGER NOT NULL DEFAULT 0,
    spent_before INTEGER NOT NULL DEFAULT 0,
    -- The last minute in which it has made requests, and how many.
    minute INTEGER NOT NULL DEFAULT 0,
    requests INTEGER NOT NULL DEFAULT 0
);
CREATE INDEX IF NOT EXISTS customers_of_manager ON customers (user, manager, key_name);
