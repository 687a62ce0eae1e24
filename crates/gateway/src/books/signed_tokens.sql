-- The excerpts that servers have signed, until their claim has been examined or none can come.
CREATE TABLE IF NOT EXISTS signed_tokens (
    -- The gateway that wrote the row, and then a number for its try at the answer.
    attempt BLOB NOT NULL,
    -- The excerpt's place among those of that try.
    position INTEGER NOT NULL,
    user BLOB NOT NULL,
    id BLOB NOT NULL,
    -- The log time at which the try's latest order expired when the row was written.
    expires_at INTEGER NOT NULL,
    excerpt BLOB NOT NULL,
    PRIMARY KEY (attempt, position)
) WITHOUT ROWID;
