"""Random writes, DDL, role changes and sequence calls over one small schema.

Statements of one topic depend on the same few objects, so that two of them usually interact.
Sequence values may have gaps, so results show only their millions, which restarts determine.
"""

import os
import random
import re
from typing import NamedTuple

SCHEMAS = ("public", "first", "second", "spare")
APPLICATION_ROLE = "app"
SNAPSHOT_LEVELS = ("serializable", "repeatable read")
ISOLATION_LEVELS = (*SNAPSHOT_LEVELS, "read committed")

SETUP = f"""
    DROP SCHEMA IF EXISTS {", ".join(SCHEMAS)} CASCADE;
    CREATE SCHEMA public; CREATE SCHEMA first; CREATE SCHEMA second;
    ALTER ROLE app NOSUPERUSER INHERIT; GRANT staff TO app;
    CREATE TYPE color AS ENUM ('red', 'green');
    CREATE TABLE items (id int PRIMARY KEY, kind int, amount int CHECK (amount >= 0),
                        label varchar(3), color color);
    CREATE INDEX items_kind ON items (kind);
    CREATE TABLE copies (id int PRIMARY KEY, amount int NOT NULL);
    CREATE TABLE children (id int PRIMARY KEY, item int REFERENCES items ON DELETE CASCADE);
    CREATE TABLE first.notes (id int PRIMARY KEY, amount int);
    CREATE TABLE second.notes (id int PRIMARY KEY, amount int);
    CREATE TABLE counter (id int PRIMARY KEY, amount int);
    CREATE TABLE draws (value bigint PRIMARY KEY, tag int);
    CREATE TABLE uses (value bigint, tag int);
    CREATE SEQUENCE numbers; CREATE SEQUENCE other_numbers START 900000000000;
    CREATE VIEW current AS SELECT id, amount FROM items;
    CREATE VIEW outer_view AS TABLE current;
    INSERT INTO items VALUES (1, 1, 0, 'x', 'red'), (2, 1, 5, '7', NULL);
    INSERT INTO copies VALUES (2, 1); INSERT INTO counter VALUES (1, 0);
    CREATE DOMAIN level AS int CONSTRAINT rule CHECK (VALUE != 5);
    CREATE TABLE scans (id int PRIMARY KEY, amount level);
    CREATE FUNCTION get_amount(int) RETURNS int STABLE LANGUAGE sql
        AS 'SELECT amount::int FROM public.items WHERE id = $1';
    CREATE FUNCTION take_amount(item int, taken int) RETURNS int LANGUAGE plpgsql AS $$ BEGIN
        IF NOT EXISTS (SELECT FROM public.items WHERE id = item) THEN RETURN -1; END IF;
        UPDATE public.counter SET amount = amount + taken;
        UPDATE public.items SET amount = amount - taken WHERE id = item RETURNING amount INTO taken;
        RETURN taken;
        EXCEPTION WHEN check_violation THEN RETURN -2; END $$;
    CREATE FUNCTION count_change() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
        UPDATE public.counter SET amount = amount % 1000 * 2 + 1; RAISE NOTICE '%', TG_OP;
        RETURN coalesce(NEW, OLD); END $$;
    CREATE FUNCTION require_item() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
        SELECT kind INTO STRICT NEW.amount FROM public.items WHERE id = NEW.id;
        RETURN NEW; END $$;
    CREATE TRIGGER counted AFTER INSERT OR UPDATE OR DELETE ON scans FOR EACH ROW
        WHEN (pg_trigger_depth() = 0) EXECUTE FUNCTION count_change();
    GRANT USAGE ON SCHEMA public, first, second TO staff;
    GRANT ALL ON ALL TABLES IN SCHEMA public, first, second TO staff;
    GRANT ALL ON ALL SEQUENCES IN SCHEMA public TO staff"""

# <a|b> is a choice. KEY and AMOUNT are small numbers, and TAG is unique and ascending.
KEY_WRITES = [
    "INSERT INTO items VALUES (KEY, KEY, AMOUNT, '<7|x>')<| ON CONFLICT DO NOTHING| RETURNING *>",
    "INSERT INTO items VALUES (KEY, 1, 1) ON CONFLICT (id) DO UPDATE SET amount = items.amount + 1"
    "<| WHERE items.amount = AMOUNT>",
    "UPDATE items SET amount = <AMOUNT|amount + 1|amount - AMOUNT|10 / amount|label::int> "
    "WHERE id = KEY<| AND amount = AMOUNT| RETURNING *>",
    "UPDATE items SET <kind = KEY|label = '7'|label = 'x'|id = KEY> WHERE id = KEY",
    "DELETE FROM <items|copies|children> WHERE id = KEY<| RETURNING id>",
    "INSERT INTO copies VALUES (KEY, <AMOUNT|(SELECT amount FROM items WHERE id = KEY)>)",
    "UPDATE copies SET amount = (SELECT amount FROM items WHERE id = KEY) WHERE id = KEY",
    "UPDATE items SET amount = c.amount FROM copies c WHERE items.id = KEY AND c.id = KEY",
    "INSERT INTO children VALUES (KEY, KEY)",
    "SELECT <amount|10 / amount> FROM items WHERE id = KEY FOR <UPDATE|SHARE|NO KEY UPDATE>",
    "MERGE INTO copies USING (SELECT KEY a) s ON id = a WHEN MATCHED THEN <DELETE|DO NOTHING> "
    "WHEN NOT MATCHED THEN INSERT VALUES (a, 9)",
    "DECLARE cTAG CURSOR FOR SELECT amount FROM counter WHERE id = 1 FOR UPDATE; "
    "INSERT INTO copies VALUES (TAG, 1); FETCH ALL cTAG",
    "SAVEPOINT t; WITH d AS (DELETE FROM counter WHERE amount > 0) SELECT 1; ROLLBACK TO t",
]
RANGE_WRITES = [
    "UPDATE items SET amount = <amount + 1|amount - 1|AMOUNT> WHERE <kind = KEY|true|amount = 0>",
    "DELETE FROM items WHERE <kind = KEY|amount = AMOUNT|id BETWEEN KEY AND 3>",
    "INSERT INTO copies SELECT id, amount FROM items<| ON CONFLICT DO NOTHING>",
    "INSERT INTO copies VALUES (TAG, (SELECT <id|count(*)|max(id)> FROM items WHERE kind = KEY))",
    "INSERT INTO items SELECT KEY, 2, 1 WHERE NOT EXISTS (SELECT FROM items WHERE kind = 2)",
    "MERGE INTO items USING (SELECT KEY a) s ON kind = a WHEN MATCHED THEN UPDATE SET amount = 9 "
    "WHEN NOT MATCHED THEN INSERT VALUES (KEY, a, 9)",
    "WITH d AS (DELETE FROM items WHERE kind = KEY RETURNING id) SELECT count(*) FROM d",
    "SELECT id FROM items WHERE kind = KEY ORDER BY id <|LIMIT 1> FOR UPDATE",
    "DELETE FROM copies WHERE id <|NOT> IN (SELECT id FROM items)",
    "TRUNCATE <copies|children>",
    "LOCK <items|copies> IN <SHARE|EXCLUSIVE> MODE",
    "SELECT pg_advisory_xact_lock(KEY)",
]
READS = [
    "SELECT count(*), sum(amount) FROM <items|copies|current|first.notes>",
    "SELECT * FROM <items|copies> WHERE id = KEY",
    "SELECT id FROM items WHERE kind = KEY",
]
TOPICS = {
    "keys": KEY_WRITES,
    "ranges": KEY_WRITES[:5] + RANGE_WRITES,
    "columns": [
        "ALTER TABLE items ALTER <amount TYPE int|amount TYPE bigint|label TYPE varchar(9)>",
        "ALTER TABLE items <ADD|ADD IF NOT EXISTS> note int DEFAULT AMOUNT",
        "ALTER TABLE items DROP <|IF EXISTS> note",
        "ALTER TABLE items ALTER kind <SET DEFAULT KEY|SET NOT NULL|DROP NOT NULL|TYPE bigint>",
        "UPDATE items SET <kind = 5000000000|label = 'abcdef'|note = 1|kind = DEFAULT> "
        "WHERE id = KEY RETURNING *",
        "INSERT INTO items (id) VALUES (TAG) RETURNING *",
        "ALTER TABLE counter ALTER amount TYPE int USING amount % 7 * 2",
    ],
    "constraints": [
        "ALTER TABLE copies ADD CONSTRAINT rule <UNIQUE (amount)|CHECK (amount != 1)"
        "|FOREIGN KEY (amount) REFERENCES items>",
        "ALTER TABLE copies DROP CONSTRAINT <|IF EXISTS> rule",
        "<CREATE UNIQUE INDEX IF NOT EXISTS once ON copies (amount)|DROP INDEX IF EXISTS once>",
        "INSERT INTO copies VALUES (TAG, KEY)<| ON CONFLICT DO NOTHING>",
        "INSERT INTO copies VALUES (KEY, KEY) ON CONFLICT (amount) DO NOTHING",
        "DELETE FROM <copies|items> WHERE id = KEY",
    ],
    "extended_types": [
        "ALTER TABLE items ALTER label TYPE <citext|text>",
        "<CREATE UNIQUE INDEX IF NOT EXISTS once ON items (label)|DROP INDEX IF EXISTS once>",
        "UPDATE items SET label = '<x|X|y>' WHERE <id = KEY|label = 'X'> RETURNING *",
        "ALTER TABLE items ADD grid int[] DEFAULT '{{1},{2}}', ADD lanes int4range DEFAULT '[1,3)',"
        " ADD address inet DEFAULT '10.0.0.KEY'",
        "UPDATE items SET <grid[KEY][1] = AMOUNT|lanes = lanes * '[KEY,)'|address = address + KEY>"
        " WHERE <id = KEY|address = '10.0.0.KEY'|lanes && '[KEY,KEY]'> RETURNING *",
        "INSERT INTO items (id, label) VALUES (TAG, '<x|Y>') ON CONFLICT DO NOTHING RETURNING *",
    ],
    "enums": [
        "ALTER TYPE color ADD VALUE <|IF NOT EXISTS> '<blue|red>'",
        "ALTER TYPE color RENAME VALUE '<red|green|blue>' TO '<red|green|blue>'",
        "UPDATE items SET color = '<red|green|blue>' WHERE id = KEY RETURNING color",
        "INSERT INTO copies SELECT TAG, length(color::text) FROM items WHERE id = 1",
        "INSERT INTO copies VALUES (TAG, length('<red|blue>'::text::color::text))",
    ],
    "views": [
        "CREATE OR REPLACE VIEW current AS SELECT id, amount FROM <items|copies|first.notes>",
        "DROP VIEW <|IF EXISTS> outer_view",
        "CREATE <|OR REPLACE> VIEW outer_view AS TABLE <current|copies>",
        "INSERT INTO <current|outer_view> VALUES (TAG, AMOUNT)",
        "UPDATE <current|outer_view> SET amount = AMOUNT WHERE id = KEY",
        "INSERT INTO second.notes SELECT TAG, amount FROM <current|outer_view> WHERE id = 2",
    ],
    "names": [
        "ALTER SCHEMA first RENAME TO spare; ALTER SCHEMA second RENAME TO first; "
        "ALTER SCHEMA spare RENAME TO second",
        "CREATE TABLE <|IF NOT EXISTS> first.<copies|notes> (id int PRIMARY KEY, amount int)",
        "DROP TABLE <|IF EXISTS> first.<copies|notes>",
        "ALTER TABLE <|IF EXISTS> first.<notes RENAME TO copies|copies RENAME TO notes>",
        "INSERT INTO <copies|notes|first.notes|second.notes> VALUES (TAG, AMOUNT)",
        "DELETE FROM <copies|notes> WHERE id = KEY",
        "INSERT INTO second.notes VALUES (TAG, (to_regclass('first.copies') IS NULL)::int)",
    ],
    "roles": [
        "<GRANT staff TO|REVOKE staff FROM> app",
        "ALTER ROLE app <SUPERUSER|NOSUPERUSER|INHERIT|NOINHERIT>",
        "GRANT ALL ON <copies|current|SCHEMA first|SEQUENCE numbers> TO <staff|app>",
        "REVOKE ALL ON <copies|current|SCHEMA first|SEQUENCE numbers> FROM staff, app",
        "INSERT INTO <copies|current|first.notes> VALUES (TAG, AMOUNT)",
        "UPDATE <copies|current|outer_view> SET amount = AMOUNT WHERE id = KEY",
        "INSERT INTO draws VALUES (nextval('numbers'), TAG)",
    ],
    "types": [
        "<CREATE TYPE size AS ENUM ('small')|DROP TYPE IF EXISTS size CASCADE|DROP TYPE size>",
        "ALTER TYPE <size RENAME TO shape|shape RENAME TO size|size ADD VALUE 'large'>",
        "INSERT INTO copies VALUES (TAG, length('<small|large>'::<size|shape>::text))",
        "INSERT INTO copies SELECT TAG, count(*) FROM <pg_enum|pg_type WHERE typname = 'size'>",
        "ALTER TABLE first.notes <ADD size size|DROP size>",
        "COMMENT ON <TYPE size|TABLE copies> IS 'TAG'",
        "UPDATE copies SET amount = obj_description('copies'::regclass)::int WHERE id = 2",
    ],
    "owners": [
        "ALTER <TABLE copies|VIEW current|SCHEMA first> OWNER TO <app|admin|staff>",
        "<GRANT CREATE ON SCHEMA first TO|REVOKE CREATE ON SCHEMA first FROM> <app|PUBLIC>",
        "<GRANT ALL ON items TO|REVOKE ALL ON items FROM> <staff|PUBLIC>",
        "CREATE TABLE IF NOT EXISTS first.extra AS SELECT id FROM copies WHERE id = KEY",
        "DROP TABLE IF EXISTS first.extra",
        "<TRUNCATE copies|COMMENT ON TABLE copies IS 'TAG'|GRANT SELECT ON copies TO PUBLIC>",
        "INSERT INTO <copies|current> VALUES (TAG, AMOUNT)",
    ],
    "dependencies": [
        "CREATE TABLE first.extra (id int PRIMARY KEY, other int REFERENCES copies "
        "<|ON DELETE SET NULL|ON DELETE CASCADE|DEFERRABLE INITIALLY DEFERRED>)",
        "DROP TABLE <|IF EXISTS> first.<extra|notes>",
        "CREATE TABLE IF NOT EXISTS first.notes (LIKE copies)",
        "<CREATE VIEW second.extra_view AS TABLE first.notes|DROP VIEW second.extra_view>",
        "<CREATE SCHEMA IF NOT EXISTS spare|DROP SCHEMA spare|CREATE TABLE spare.notes ()>",
        "INSERT INTO first.extra VALUES (TAG, KEY)",
        "<DELETE FROM copies WHERE id = KEY|INSERT INTO copies VALUES (KEY, 1)>",
    ],
    "routines": [
        "SELECT take_amount(<KEY, AMOUNT)|id, 1) FROM copies WHERE id = KEY>",
        "INSERT INTO copies VALUES (TAG, <get_amount(KEY)|take_amount(KEY, 1)>)",
        "DELETE FROM copies WHERE id = KEY AND get_amount(id) = AMOUNT",
        "CREATE OR REPLACE FUNCTION <public|first>.get_amount(int) RETURNS int RETURN AMOUNT",
        "<GRANT ALL ON FUNCTION take_amount TO|REVOKE ALL ON FUNCTION take_amount FROM> PUBLIC",
        "DO $$ DECLARE r record; BEGIN FOR r IN SELECT id FROM items WHERE kind = KEY LOOP "
        "DELETE FROM items WHERE id = r.id; END LOOP; END $$",
        "INSERT INTO items VALUES (KEY, KEY, AMOUNT)",
    ],
    "triggers": [
        "INSERT INTO scans VALUES (KEY, AMOUNT)<| ON CONFLICT (id) DO UPDATE SET amount = 2>",
        "<UPDATE scans SET amount = AMOUNT|DELETE FROM scans|DELETE FROM items> WHERE id = KEY",
        "INSERT INTO <items|copies|children> VALUES (KEY, KEY)",
        "CREATE OR REPLACE TRIGGER counted <BEFORE|AFTER> INSERT OR DELETE ON <copies|children> "
        "FOR EACH <ROW|STATEMENT> EXECUTE FUNCTION count_change()",
        "CREATE <TRIGGER checked BEFORE INSERT ON scans|CONSTRAINT TRIGGER checked AFTER INSERT "
        "ON scans INITIALLY DEFERRED> FOR EACH ROW EXECUTE FUNCTION require_item()",
        "<DROP TRIGGER IF EXISTS checked ON scans|ALTER TABLE scans DISABLE TRIGGER counted>",
        "ALTER DOMAIN level <DROP CONSTRAINT rule|ADD CHECK (VALUE != 1)>",
    ],
    "sequences": [
        "ALTER SEQUENCE numbers RESTART WITH TAG000000",
        "INSERT INTO draws VALUES (nextval('numbers'), TAG) RETURNING value / 1000000",
        "INSERT INTO draws VALUES (nextval('other_numbers'), TAG)",
        "ALTER TABLE draws ALTER value SET DEFAULT nextval('<numbers|other_numbers>')",
        "INSERT INTO draws (tag) VALUES (TAG)",
    ],
}
# $(VALUE) is a parameter whose type the server infers.
TYPE_CHANGES = [
    "ALTER TABLE first.notes ALTER amount TYPE <int|bigint|real|float8|date|timestamp> USING NULL"
]
PARAMETER_WRITES = [
    "INSERT INTO notes VALUES (TAG, $(VALUE))<| RETURNING *>",
    "UPDATE notes SET amount = $(VALUE) WHERE id != TAG",
]
PARAMETER_VALUES = ["20260102", "3000000001", "1234.56789", "2026-01-02 18:30"]

# Statements whose results are certified at every isolation level, in retries too.
CERTIFIED_TOPICS = {
    "migrations": [
        "ALTER TABLE items ADD cTAG int; UPDATE items SET cTAG = amount<| WHERE kind = KEY>",
        "ALTER TABLE items ADD cTAG int; SELECT id FROM items",
        "COMMENT ON TABLE copies IS 'TAG'; DELETE FROM items WHERE amount = AMOUNT",
        *["INSERT INTO items VALUES (TAG, KEY, AMOUNT)"] * 3,
    ],
    "searches": [
        "SELECT id FROM items WHERE amount = AMOUNT FOR UPDATE",
        "DECLARE cTAG CURSOR FOR SELECT id FROM items FOR UPDATE; FETCH ALL cTAG",
        "WITH d AS (DELETE FROM items WHERE amount = AMOUNT RETURNING id) TABLE d",
        *["INSERT INTO items VALUES (TAG, KEY, AMOUNT)"] * 2,
    ],
}
# The steps of a queue's worker, in order. Every worker updates the joined row.
WORKER_STEPS = [
    "<SELECT|SELECT|SELECT FROM counter WHERE id = 1 FOR UPDATE>",
    "SELECT i.amount FROM items i JOIN counter c ON c.id = i.kind WHERE i.id = 1 "
    "FOR UPDATE OF i<| SKIP LOCKED| SKIP LOCKED| SKIP LOCKED>",
    "UPDATE items SET amount = TAG WHERE id = <1|1|2>",
    "UPDATE counter SET amount = amount + 1 WHERE id = 1",
]
# Statements that read or change the state of their session.
SESSION_STATEMENTS = [
    "INSERT INTO draws VALUES (nextval('<numbers|other_numbers>'), TAG)",
    "INSERT INTO uses VALUES (<lastval()|currval('numbers')>, TAG)",
    "EXECUTE add_use(<lastval()|currval('other_numbers')>, TAG)",
    "SELECT setval('other_numbers', (last_value / 10000000 + 1) * 10000000) FROM other_numbers",
    "SET <|LOCAL> application_name = 'TAG'",
    "SELECT set_config('application_name', concat(current_setting('application_name'), 'x'), "
    "<true|false>)",
    "INSERT INTO copies VALUES (TAG, length(current_setting('application_name')))",
    "SET <|LOCAL> search_path = <first|second>, public",
    "SET <|LOCAL> TIME ZONE AMOUNT",
    "INSERT INTO copies VALUES (TAG, extract(hour FROM timestamptz '2020-01-01 00:00Z'))",
    "<SET SESSION AUTHORIZATION DEFAULT|RESET application_name|DISCARD SEQUENCES>",
    "INSERT INTO notes VALUES (TAG, length(current_user))",
    "<SET ROLE staff|SET LOCAL ROLE staff|RESET ROLE|RESET ROLE>",
    "<PREPARE extra AS DELETE FROM copies WHERE id = KEY|EXECUTE extra|DEALLOCATE extra>",
]
SESSION_SETUP = """
    SET search_path = first, second, public;
    PREPARE add_use(bigint, int) AS INSERT INTO uses VALUES ($1, $2)"""
SESSION_QUERY = """
    SELECT current_user, current_setting('application_name'), current_setting('search_path');
    SELECT name, statement FROM pg_prepared_statements"""

CATALOG_QUERY = f"""
    SELECT schemaname || '.' || tablename FROM pg_tables WHERE schemaname IN {SCHEMAS}
        AND tablename NOT IN ('draws', 'uses')
        UNION ALL SELECT schemaname || '.' || matviewname FROM pg_matviews WHERE ispopulated;
    SELECT value / 1000000, tag FROM draws;
    SELECT uses.tag, draws.tag FROM uses LEFT JOIN draws USING (value);
    SELECT table_schema, table_name, column_name, data_type, character_maximum_length, is_nullable,
        column_default, collation_name FROM information_schema.columns
        WHERE table_schema IN {SCHEMAS};
    SELECT schemaname, viewname, definition FROM pg_views WHERE schemaname IN {SCHEMAS};
    SELECT relname, pg_get_userbyid(relowner), obj_description(oid), relrowsecurity,
        relforcerowsecurity, pg_get_expr(relpartbound, oid) FROM pg_class
        WHERE relpersistence != 't';
    SELECT * FROM pg_policies;
    SELECT aggtransfn, agginitval FROM pg_aggregate WHERE aggfnoid::oid >= 16384;
    SELECT indexdef FROM pg_indexes WHERE schemaname IN {SCHEMAS};
    SELECT conname, pg_get_constraintdef(oid) FROM pg_constraint;
    SELECT pg_get_triggerdef(oid), tgenabled FROM pg_trigger;
    SELECT enumlabel, enumsortorder FROM pg_enum;
    SELECT rolsuper, rolinherit, (SELECT count(*) FROM pg_auth_members),
        has_table_privilege('app', 'public.copies', 'INSERT'),
        has_table_privilege('app', 'public.current', 'INSERT'),
        has_schema_privilege('app', 'first', 'USAGE') FROM pg_roles WHERE rolname = 'app'"""


class Case(NamedTuple):
    name: str
    templates: list[str]
    level: str
    user: str = "admin"
    setup: str = SETUP
    # Whether its statements can have phantoms below SERIALIZABLE.
    reads_ranges: bool = False


def choose_topic_case(seed):
    """Consecutive seeds cover every pair of a topic and an isolation level."""
    topic = list(TOPICS)[seed % len(TOPICS)]
    level = ISOLATION_LEVELS[seed // len(TOPICS) % len(ISOLATION_LEVELS)]
    user = APPLICATION_ROLE if topic == "roles" else "admin"
    return Case(topic, TOPICS[topic], level, user, reads_ranges=topic == "ranges")


def list_seeds(part_index, seed_count):
    seed_count *= int(os.environ.get("QUORATE_EQUIVALENCE_SCALE", "1"))
    first_seed = int(os.environ.get("QUORATE_EQUIVALENCE_SEED", "0")) + part_index * seed_count
    return range(first_seed, first_seed + seed_count)


class StatementGenerator:
    def __init__(self, seed):
        self.random = random.Random(seed)
        self._last_tag = 10
        self._key = "1"

    def generate_statement(self, templates):
        self._last_tag += 2
        text = self.random.choice(templates)
        text = re.sub("<(.*?)>", lambda match: self.random.choice(match[1].split("|")), text)
        text = re.sub(r"(?<!PRIMARY )(?<!FOREIGN )(?<!NO )KEY", self._draw_key, text)
        text = re.sub("AMOUNT", lambda _: self.random.choice("015"), text)
        text = re.sub(r"(?<=\$\()VALUE", lambda _: self.random.choice(PARAMETER_VALUES), text)
        return text.replace("TAG", str(self._last_tag))

    def _draw_key(self, _):
        if self.random.random() < 0.4:
            self._key = self.random.choice("123")
        return self._key
