-- Books that have been moved have one row here, and no gateway uses them. `home/mod.rs` states the rules.
CREATE TABLE IF NOT EXISTS seal (
    -- A random name for the move. It is null if format 3 made that.
    move BIGINT,
    -- Where they have gone, for a message.
    place TEXT NOT NULL
);

-- Each move that has been begun towards these books, or towards books that they have taken in.
CREATE TABLE IF NOT EXISTS arrivals (
    move BIGINT PRIMARY KEY,
    is_complete BOOLEAN NOT NULL DEFAULT false,
    -- A move in the other direction raises this, which stops any process that is at work on this one.
    turn INTEGER NOT NULL DEFAULT 0,
    -- How far the source's lists have been copied, and since when.
    last_serial INTEGER,
    begun_s INTEGER,
    -- The source, if these books were empty. No gateway then uses them until the move is complete.
    awaited_from TEXT
);
