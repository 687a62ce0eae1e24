-- The schema of format 1, for the tests of its migration.
-- Orders that have no claim yet, as far as the gateway knows.
CREATE TABLE IF NOT EXISTS orders (
    id BLOB PRIMARY KEY, user BLOB NOT NULL, key_name TEXT NOT NULL, request_id TEXT NOT NULL,
    created_s INTEGER NOT NULL, look_at_s INTEGER NOT NULL, model TEXT NOT NULL
) WITHOUT ROWID;
CREATE TABLE IF NOT EXISTS answers (
    id BLOB NOT NULL UNIQUE, user BLOB NOT NULL, key_name TEXT NOT NULL, request_id TEXT NOT NULL,
    created_s INTEGER NOT NULL, number INTEGER NOT NULL, server BLOB NOT NULL,
    prompt_tokens INTEGER NOT NULL, completion_tokens INTEGER NOT NULL, price INTEGER NOT NULL,
    refunded INTEGER NOT NULL, overturned INTEGER NOT NULL, webhook_due INTEGER NOT NULL,
    model TEXT NOT NULL, serial INTEGER PRIMARY KEY
);
CREATE INDEX IF NOT EXISTS answers_of_key ON answers (user, key_name);
CREATE INDEX IF NOT EXISTS overturned_of_key ON answers (user, key_name) WHERE overturned;
CREATE INDEX IF NOT EXISTS answers_by_number ON answers (number);
CREATE INDEX IF NOT EXISTS webhooks_due ON answers (serial) WHERE webhook_due;
CREATE TABLE IF NOT EXISTS spending (
    user BLOB NOT NULL, key_name TEXT NOT NULL, credits INTEGER NOT NULL, PRIMARY KEY (user, key_name)
) WITHOUT ROWID;
PRAGMA user_version = 1;
