-- Changes of a partitioned table with ONLY, and its foreign keys.
CREATE TABLE depots (id int PRIMARY KEY)
CREATE TABLE scans (
    week int NOT NULL, weight int NOT NULL DEFAULT 1, depot int CONSTRAINT known REFERENCES depots,
    doubled int GENERATED ALWAYS AS (week * 2) STORED,
    CONSTRAINT positive CHECK (weight > 0), CONSTRAINT once UNIQUE (week, depot))
    PARTITION BY LIST (week)
ALTER TABLE scans ADD FOREIGN KEY (weight) REFERENCES depots NOT VALID
ALTER TABLE ONLY scans ADD FOREIGN KEY (weight) REFERENCES depots
ALTER TABLE ONLY scans ADD target int REFERENCES depots
ALTER TABLE ONLY scans ADD note text NOT NULL
ALTER TABLE ONLY scans ALTER note DROP NOT NULL
CREATE TABLE scans_1 PARTITION OF scans FOR VALUES IN (1)
ALTER TABLE scans ADD FOREIGN KEY (weight) REFERENCES depots NOT VALID
ALTER TABLE scans_1 ADD CONSTRAINT own FOREIGN KEY (weight) REFERENCES depots NOT VALID
ALTER TABLE ONLY scans ALTER weight DROP NOT NULL
ALTER TABLE ONLY scans ALTER depot SET NOT NULL
ALTER TABLE ONLY scans ALTER doubled DROP EXPRESSION
ALTER TABLE ONLY scans ALTER weight TYPE bigint
ALTER TABLE ONLY scans DROP CONSTRAINT positive
ALTER TABLE ONLY scans DROP note
ALTER TABLE ONLY scans ADD code text
ALTER TABLE ONLY scans ADD CHECK (weight < 9)
ALTER TABLE ONLY scans ALTER weight DROP DEFAULT
ALTER TABLE ONLY scans ALTER CONSTRAINT known DEFERRABLE
SELECT conrelid::regclass, contype, condeferrable FROM pg_constraint
    WHERE conrelid IN ('scans'::regclass, 'scans_1'::regclass)
ALTER TABLE ONLY scans DROP CONSTRAINT known
ALTER TABLE ONLY scans DROP CONSTRAINT once
SELECT conrelid::regclass, conname FROM pg_constraint
    WHERE conrelid IN ('scans'::regclass, 'scans_1'::regclass)
SELECT attrelid::regclass, attname, attnotnull, atthasdef FROM pg_attribute
    WHERE attrelid IN ('scans'::regclass, 'scans_1'::regclass) AND attnum > 0 AND NOT attisdropped

-- Several actions in one statement, over two levels.
CREATE TABLE events (
    id int, code text CONSTRAINT filled CHECK (code <> ''), size int,
    doubled int GENERATED ALWAYS AS (size * 2) STORED, note text, PRIMARY KEY (id, size))
    PARTITION BY RANGE (id)
CREATE TABLE middle PARTITION OF events DEFAULT PARTITION BY LIST (id)
CREATE TABLE leaf PARTITION OF middle DEFAULT
INSERT INTO events (id, code, size, note) VALUES (1, '7', 5, '3')
ALTER TABLE leaf DROP code, ADD code text
ALTER TABLE leaf DROP id, ADD id int DEFAULT 7
ALTER TABLE events DROP CONSTRAINT filled, ALTER code TYPE int USING code::int
ALTER TABLE events DROP doubled, ALTER size TYPE bigint, ADD added int DEFAULT 2, ADD CHECK (added > 0)
ALTER TABLE events DROP note, ALTER code TYPE text USING note, ADD note text DEFAULT 'new'
ALTER TABLE events ALTER code SET DEFAULT 'x', ADD last int, ADD UNIQUE (id, last)
ALTER TABLE events ADD is_new bool DEFAULT false, ALTER is_new SET DEFAULT true,
    ADD day date, ALTER day SET DEFAULT '2027-01-01', ADD number serial, ALTER number SET DEFAULT 0
INSERT INTO leaf (id, size) VALUES (2, 1)
TABLE leaf
SELECT conrelid::regclass, contype FROM pg_constraint
    WHERE conrelid IN ('events'::regclass, 'middle'::regclass, 'leaf'::regclass)
ALTER TABLE events ALTER added SET NOT NULL
ALTER TABLE events ALTER added DROP NOT NULL, ALTER added TYPE bigint, ALTER added SET NOT NULL
-- PostgreSQL leaves that partition nullable, below a parent that is not.
UPDATE leaf SET added = NULL -- expect 23502
ALTER TABLE events ALTER added DROP NOT NULL, ALTER added TYPE int USING nullif(added, 2)
CREATE TABLE remarks (id int, size int, FOREIGN KEY (id, size) REFERENCES events)
INSERT INTO remarks VALUES (1, 5)
ALTER TABLE events ALTER size TYPE int USING size + 1
ALTER TABLE events ALTER size TYPE int
TABLE events
