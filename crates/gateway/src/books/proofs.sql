-- The proofs that are kept after the judge has dropped their answers' tokens.
CREATE TABLE IF NOT EXISTS proofs (
    id BLOB PRIMARY KEY,
    user BLOB NOT NULL,
    key_name TEXT NOT NULL,
    -- Null if the answer has been published, and its proof is anyone's for good.
    kept_until_s INTEGER,
    -- When a gateway may next ask the judge for the proof. It is null once `file` is known to be of the answer's claim.
    fetch_at_s INTEGER,
    file TEXT
);
CREATE INDEX IF NOT EXISTS proofs_to_fetch ON proofs (fetch_at_s) WHERE fetch_at_s IS NOT NULL;
CREATE INDEX IF NOT EXISTS proofs_by_age ON proofs (kept_until_s) WHERE kept_until_s IS NOT NULL;

-- The proofs of other claims for the same answers, which a restore of the judge has undone and another can bring back.
CREATE TABLE IF NOT EXISTS other_proofs (id BLOB NOT NULL, hash BLOB NOT NULL, file TEXT NOT NULL, PRIMARY KEY (id, hash));
CREATE TRIGGER IF NOT EXISTS other_proofs_follow AFTER DELETE ON proofs BEGIN
    DELETE FROM other_proofs WHERE id = old.id;
END;
