-- What each spender's purchases of the last weeks cost, by the day in UTC of their orders. A limit that resets is held
-- against these, so a refund goes to its answer's period. `dropped` is the part whose rows have been pruned.
CREATE TABLE IF NOT EXISTS days (
    user BLOB NOT NULL,
    key_name TEXT NOT NULL,
    day INTEGER NOT NULL,
    credits INTEGER NOT NULL,
    dropped INTEGER NOT NULL,
    PRIMARY KEY (user, key_name, day)
) WITHOUT ROWID;
CREATE INDEX IF NOT EXISTS days_by_age ON days (day);

CREATE TRIGGER IF NOT EXISTS charge_day AFTER INSERT ON purchases BEGIN
    INSERT INTO days SELECT new.user, new.key_name, coalesce(new.ordered_s, new.created_s) / 86400, new.cost, 0
    WHERE new.cost != 0
    ON CONFLICT (user, key_name, day) DO UPDATE SET credits = days.credits + excluded.credits;
END;
CREATE TRIGGER IF NOT EXISTS correct_day AFTER UPDATE OF cost ON purchases BEGIN
    INSERT INTO days SELECT new.user, new.key_name, coalesce(new.ordered_s, new.created_s) / 86400, new.cost - old.cost, 0
    WHERE new.cost != old.cost
    ON CONFLICT (user, key_name, day) DO UPDATE SET credits = days.credits + excluded.credits;
END;
CREATE TRIGGER IF NOT EXISTS carry_day_forward AFTER DELETE ON purchases BEGIN
    UPDATE days SET dropped = dropped + old.cost
    WHERE user = old.user AND key_name = old.key_name AND day = coalesce(old.ordered_s, old.created_s) / 86400;
END;
