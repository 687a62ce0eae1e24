-- Times that end in `_at` are log times, in milliseconds. Intervals, tasks and other compound values
-- are in Borsh. A party is a row of `accounts`. Only the mirror and the explorer have the function
-- `checksum`, and nobody needs it to read.

-- The genesis, and the head: how far the archive has come.
CREATE TABLE singles (
    name TEXT PRIMARY KEY,
    value BLOB NOT NULL,
    checksum INTEGER AS (checksum(name, value)) STORED
) WITHOUT ROWID;

CREATE TABLE models (
    id INTEGER PRIMARY KEY,
    manifest BLOB NOT NULL,
    checksum INTEGER AS (checksum(id, manifest)) STORED
);

-- A row for each time that the judge's wall clock has moved against log time.
CREATE TABLE clock (
    at INTEGER PRIMARY KEY,
    unix_ms INTEGER NOT NULL,
    checksum INTEGER AS (checksum(at, unix_ms)) STORED
);

-- The market's running totals, a few times a second while they change.
CREATE TABLE totals (
    unix_ms INTEGER PRIMARY KEY,
    counts BLOB NOT NULL,
    checksum INTEGER AS (checksum(unix_ms, counts)) STORED
);

-- Stretches of the log that the mirror did not see, because it took a snapshot.
CREATE TABLE gaps (
    last_entry INTEGER PRIMARY KEY,
    first_entry INTEGER NOT NULL,
    began_at INTEGER NOT NULL,
    ended_at INTEGER NOT NULL,
    checksum INTEGER AS (checksum(last_entry, first_entry, began_at, ended_at)) STORED
);

-- `sales` is null unless it is a server, and `wins` unless it is a watcher.
CREATE TABLE accounts (
    id INTEGER PRIMARY KEY,
    key BLOB NOT NULL UNIQUE,
    name TEXT,
    folded_name BLOB,
    sales INTEGER,
    wins INTEGER,
    account BLOB,
    checksum INTEGER AS (checksum(id, key, name, folded_name, sales, wins, account)) STORED
);
CREATE INDEX accounts_by_name ON accounts (folded_name) WHERE folded_name NOT NULL;
CREATE INDEX servers ON accounts (sales) WHERE sales NOT NULL;
CREATE INDEX watchers ON accounts (wins) WHERE wins NOT NULL;

-- `status` is 0 for pending, 1 for final, and 2 for overturned. `decided_by` is then 0 for a step, 1 for
-- a timeout, 2 for a contradiction, and 3 for lost tokens. `settled_at` is null if that happened in a gap.
CREATE TABLE answers (
    number INTEGER PRIMARY KEY,
    id BLOB NOT NULL,
    server INTEGER NOT NULL,
    user INTEGER NOT NULL,
    model INTEGER NOT NULL,
    prompt_tokens INTEGER NOT NULL,
    output_tokens INTEGER NOT NULL,
    root BLOB NOT NULL,
    output_root BLOB NOT NULL,
    price INTEGER NOT NULL,
    collateral INTEGER NOT NULL,
    claimed_at INTEGER NOT NULL,
    window_closes_at INTEGER NOT NULL,
    status INTEGER NOT NULL,
    decided_by INTEGER,
    settled_at INTEGER,
    refunded_by INTEGER,
    -- Null if it has none. 0 to 6 are undrawn, waiting, owed, challenged, passed, failed and unaudited.
    audit INTEGER,
    audit_is_ordered INTEGER,
    audit_price INTEGER,
    auditor INTEGER,
    -- The challenger whose timeout opened the audit.
    audit_forced_by INTEGER,
    -- These two count only challengers' games.
    games INTEGER NOT NULL DEFAULT 0,
    lost_games INTEGER NOT NULL DEFAULT 0,
    -- Whether the judge had pruned its games when it was copied from a snapshot.
    was_pruned INTEGER NOT NULL DEFAULT 0,
    -- Whether anyone may read its tokens.
    is_public INTEGER NOT NULL DEFAULT 0,
    checksum INTEGER AS (checksum(
        number, id, server, user, model, prompt_tokens, output_tokens, root, output_root, price,
        collateral, claimed_at, window_closes_at, status, decided_by, settled_at, refunded_by,
        audit, audit_is_ordered, audit_price, auditor, audit_forced_by, games, lost_games, was_pruned,
        is_public
    )) STORED
);
-- The judge accepts one answer for each first 8 bytes of an id.
CREATE INDEX answers_by_id ON answers (substr(id, 1, 8));
CREATE INDEX answers_by_status ON answers (status);
CREATE INDEX answers_by_user ON answers (user);
CREATE INDEX answers_by_server ON answers (server);
CREATE INDEX overturned_by_server ON answers (server) WHERE status = 2;
CREATE INDEX challenged ON answers (number) WHERE games > 0;
CREATE INDEX disputed_by_server ON answers (server) WHERE status = 0 AND games > lost_games;
CREATE INDEX open_audits ON answers (number) WHERE audit < 4;
CREATE INDEX answers_by_audit ON answers (audit) WHERE audit NOT NULL;
CREATE INDEX answers_by_auditor ON answers (auditor) WHERE auditor NOT NULL;

-- The sums of each server's answers, by `status` and by whether the server itself has refunded the user.
CREATE TABLE sales (
    server INTEGER NOT NULL,
    status INTEGER NOT NULL,
    has_refunded INTEGER NOT NULL,
    price INTEGER NOT NULL,
    collateral INTEGER NOT NULL,
    checksum INTEGER AS (checksum(server, status, has_refunded, price, collateral)) STORED,
    PRIMARY KEY (server, status, has_refunded)
) WITHOUT ROWID;
CREATE TRIGGER add_sale AFTER INSERT ON answers BEGIN
    INSERT INTO sales
    VALUES (NEW.server, NEW.status, NEW.refunded_by IS NEW.server, NEW.price, NEW.collateral)
    ON CONFLICT DO UPDATE SET price = price + NEW.price, collateral = collateral + NEW.collateral;
END;
CREATE TRIGGER move_sale AFTER UPDATE OF status ON answers BEGIN
    INSERT INTO sales
    VALUES (OLD.server, OLD.status, OLD.refunded_by IS OLD.server, -OLD.price, -OLD.collateral),
           (NEW.server, NEW.status, NEW.refunded_by IS NEW.server, NEW.price, NEW.collateral)
    ON CONFLICT DO UPDATE
    SET price = price + excluded.price, collateral = collateral + excluded.collateral;
END;

-- The first root of each run that is public, overturned or has a proven step. It binds the task and the prompt, so tokens from
-- anywhere can be held against it. Those of a public answer are wanted until the mirror has asked for them.
CREATE TABLE starts (
    answer INTEGER PRIMARY KEY,
    root BLOB NOT NULL,
    is_wanted INTEGER NOT NULL,
    checksum INTEGER AS (checksum(answer, root, is_wanted)) STORED
);
CREATE INDEX wanted ON starts (answer) WHERE is_wanted;

-- Those of public answers, and of all answers that a release before private markets has archived.
CREATE TABLE tokens (
    answer INTEGER PRIMARY KEY,
    task BLOB NOT NULL,
    prompt BLOB NOT NULL,
    output BLOB NOT NULL,
    checksum INTEGER AS (checksum(answer, task, prompt, output)) STORED
);

-- The games of challengers, and of those that `defend`: volunteers, and standbys under their servers' names.
-- `newest` is the last assertion that the player has backed or has had to answer, and `moves` lead there.
-- `lost_by` and `won_by` are as `decided_by`. A game that was open when its answer fell has neither.
-- `resumptions` is null unless an earlier release began the game.
CREATE TABLE games (
    answer INTEGER NOT NULL,
    defends INTEGER NOT NULL,
    party INTEGER NOT NULL,
    serial INTEGER NOT NULL,
    started_at INTEGER,
    newest INTEGER,
    moves INTEGER NOT NULL,
    lost_by INTEGER,
    won_by INTEGER,
    resumptions INTEGER,
    checksum INTEGER AS (checksum(
        answer, defends, party, serial, started_at, newest, moves, lost_by, won_by, resumptions
    )) STORED,
    PRIMARY KEY (answer, defends, party, serial)
) WITHOUT ROWID;
CREATE INDEX games_by_party ON games (party, answer, defends, serial);
CREATE INDEX leading_games ON games (answer, defends, moves) WHERE moves > 0 AND lost_by IS NULL;

-- The nodes of each answer's game tree, below its claims. Each picks a `segment` of its `parent`, which is
-- its `span`, and states a `dissection` of that. `moves` is 0 for a challenge, and odd for a defender's.
CREATE TABLE assertions (
    answer INTEGER NOT NULL,
    number INTEGER NOT NULL,
    parent INTEGER NOT NULL,
    segment INTEGER NOT NULL,
    moves INTEGER NOT NULL,
    poster INTEGER NOT NULL,
    at INTEGER,
    span BLOB NOT NULL,
    end_is_defenders INTEGER NOT NULL,
    dissection BLOB NOT NULL,
    checksum INTEGER AS (checksum(
        answer, number, parent, segment, moves, poster, at, span, end_is_defenders, dissection
    )) STORED,
    UNIQUE (answer, number)
);

-- The proof of each step that the judge has run, with the root to which its fingerprints are bound.
-- A `proof` of 32 bytes is the seal of one that was withheld. The others may show tokens of private answers.
CREATE TABLE proofs (
    answer INTEGER NOT NULL,
    assertion INTEGER NOT NULL,
    at INTEGER,
    start_root BLOB NOT NULL,
    proof BLOB NOT NULL,
    checksum INTEGER AS (checksum(answer, assertion, at, start_root, proof)) STORED,
    UNIQUE (answer, assertion)
);

-- The verdicts whose evidence was withheld from the mirror, numbered from 1. `assertion` is the step that was
-- proven, or -1 for a contradiction. A published answer's proof is wanted until the mirror has asked for it.
CREATE TABLE unchecked (
    number INTEGER PRIMARY KEY,
    answer INTEGER NOT NULL,
    assertion INTEGER NOT NULL,
    is_wanted INTEGER NOT NULL,
    checksum INTEGER AS (checksum(number, answer, assertion, is_wanted)) STORED,
    UNIQUE (answer, assertion)
);
CREATE INDEX wanted_proofs ON unchecked (number) WHERE is_wanted;
CREATE TRIGGER want_proofs AFTER UPDATE OF is_public ON answers
WHEN NEW.is_public AND NOT OLD.is_public BEGIN
    UPDATE unchecked SET is_wanted = true WHERE answer = NEW.number AND assertion >= 0;
END;

-- For each answer in dispute, the move that its server owes, or else one that another player owes.
CREATE TABLE turns (
    answer INTEGER PRIMARY KEY,
    party INTEGER NOT NULL,
    defends INTEGER NOT NULL,
    due_at INTEGER NOT NULL,
    checksum INTEGER AS (checksum(answer, party, defends, due_at)) STORED
);

-- The last two tables hold the games of earlier releases, in which only the server dissected, with whole
-- roots, and only the challenger picked.
CREATE TABLE picks (
    answer INTEGER NOT NULL,
    challenger INTEGER NOT NULL,
    round INTEGER NOT NULL,
    segment INTEGER NOT NULL,
    at INTEGER,
    checksum INTEGER AS (checksum(answer, challenger, round, segment, at)) STORED,
    PRIMARY KEY (answer, challenger, round)
) WITHOUT ROWID;

-- What is known of each interval that a game has reached: the server's dissection, or the step proof.
-- `ends` has the roots at its two ends. It is set only if they were copied from a snapshot, since
-- they otherwise follow from the dissections.
CREATE TABLE intervals (
    answer INTEGER NOT NULL,
    interval BLOB NOT NULL,
    at INTEGER,
    ends BLOB,
    roots BLOB,
    proof BLOB,
    checksum INTEGER AS (checksum(answer, interval, at, ends, roots, proof)) STORED,
    UNIQUE (answer, interval)
);
