-- LinkBench's layout: objects, links, and a stored count for each list. `list` is id1 and type in one number.
CREATE TABLE objects (id int8 PRIMARY KEY, version int8 NOT NULL, kind bytea NOT NULL, data bytea NOT NULL);
CREATE TABLE lists (list int8 PRIMARY KEY, version int8 NOT NULL, count int8 NOT NULL) WITH (fillfactor = 90);
CREATE TABLE links (list int8, id2 int8, time int8 NOT NULL, data bytea NOT NULL, PRIMARY KEY (list, id2));
CREATE INDEX newest ON links (list, time DESC, id2 DESC);

-- The payloads do not compress, and most fit in a page.
ALTER TABLE objects ALTER data SET STORAGE EXTERNAL, SET (toast_tuple_target = 8160);

-- Adds one side of a link, or deletes it if `at` is null. Returns the list's version.
CREATE FUNCTION set_side(l int8, other int8, at int8, bytes bytea) RETURNS int8 LANGUAGE plpgsql AS $$
DECLARE
    v int8;
    change int := 0;
BEGIN
    IF at IS NULL THEN
        DELETE FROM links WHERE list = l AND id2 = other;
        change := -FOUND::int;
    ELSE
        INSERT INTO links VALUES (l, other, at, bytes) ON CONFLICT DO NOTHING;
        change := FOUND::int;
        IF change = 0 THEN
            UPDATE links SET time = at, data = bytes WHERE list = l AND id2 = other;
        END IF;
    END IF;
    INSERT INTO lists VALUES (l, 1, change)
        ON CONFLICT (list) DO UPDATE SET version = lists.version + 1, count = lists.count + change
        RETURNING version INTO v;
    RETURN v;
END $$;

CREATE FUNCTION set_link(l int8, other int8, at int8, bytes bytea, inverse int8, id1 int8) RETURNS int8
LANGUAGE plpgsql AS $$
DECLARE
    v int8 := set_side(l, other, at, bytes);
BEGIN
    IF inverse IS NOT NULL THEN
        PERFORM set_side(inverse, id1, at, bytes);
    END IF;
    RETURN v;
END $$;

CREATE FUNCTION retype_link(l int8, other int8, new_list int8) RETURNS int8 LANGUAGE plpgsql AS $$
DECLARE
    old links := (SELECT links FROM links WHERE list = l AND id2 = other);
    v int8 := set_side(l, other, NULL, NULL);
BEGIN
    PERFORM set_side(new_list, other, old.time, old.data);
    RETURN v;
END $$;
