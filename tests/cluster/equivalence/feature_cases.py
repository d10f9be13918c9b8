"""Pairs of features that change how the tables of random_statements are stored or accessed.

A case applies two features to that schema, and mixes their statements with those of one topic. It
runs in a second database with an ICU locale, beside a first one that has the same names.
"""

import random
import re
from typing import NamedTuple

from random_statements import APPLICATION_ROLE, ISOLATION_LEVELS, SETUP, TOPICS, Case
from recorded_session import Database, Result, Session

ICU_DATABASE_OPTIONS = "TEMPLATE template0 LOCALE 'C.utf8' LOCALE_PROVIDER icu ICU_LOCALE 'de-DE'"


class Feature(NamedTuple):
    setup: str
    templates: list[str]


FEATURES = {
    "partitions": Feature(
        """CREATE TABLE items_rest PARTITION OF items DEFAULT PARTITION BY HASH (id);
        CREATE TABLE items_0 PARTITION OF items_rest FOR VALUES WITH (MODULUS 2, REMAINDER 0);
        CREATE TABLE items_1 PARTITION OF items_rest FOR VALUES WITH (MODULUS 2, REMAINDER 1);
        CREATE TABLE items_two PARTITION OF items FOR VALUES IN (2)""",
        [
            "ALTER TABLE items <DETACH PARTITION items_two"
            "|ATTACH PARTITION items_two FOR VALUES IN (2)>",
            "<CREATE TABLE items_three PARTITION OF items FOR VALUES IN (3)"
            "|DROP TABLE items_three CASCADE|TRUNCATE items_two CASCADE>",
            "INSERT INTO <items|items_two|items_rest> VALUES (KEY, KEY, AMOUNT)",
            "UPDATE items SET id = <KEY|id % 3 + 1> WHERE id = KEY RETURNING tableoid::regclass",
            "<INSERT INTO children VALUES (KEY, KEY)|DELETE FROM items_two>",
        ],
    ),
    "row_security": Feature(
        """DO $$ DECLARE t regclass; BEGIN
            FOR t IN SELECT tablename FROM pg_tables WHERE tablename ~ '^(items|copies)' LOOP
                EXECUTE format('ALTER TABLE %s OWNER TO app', t); END LOOP; END $$;
        GRANT CREATE ON SCHEMA public, first TO app;
        ALTER TABLE items ENABLE ROW LEVEL SECURITY, FORCE ROW LEVEL SECURITY;
        ALTER TABLE copies ENABLE ROW LEVEL SECURITY, FORCE ROW LEVEL SECURITY;
        CREATE POLICY visible ON items USING (id != (SELECT amount % 4 FROM counter));
        CREATE POLICY visible ON copies USING (amount != 5)""",
        [
            "ALTER POLICY visible ON <items|copies> USING (id != KEY)<| WITH CHECK (amount != 1)>",
            "<CREATE POLICY known ON copies AS RESTRICTIVE USING (id IN (SELECT id FROM items))"
            "|DROP POLICY IF EXISTS known ON copies>",
            "ALTER TABLE <items|copies> <ENABLE|DISABLE|FORCE|NO FORCE> ROW LEVEL SECURITY",
            "UPDATE counter SET amount = KEY WHERE id = 1",
            "UPDATE <items|copies> SET amount = AMOUNT WHERE id = KEY RETURNING id",
            "INSERT INTO copies VALUES (KEY, AMOUNT) ON CONFLICT (id) DO UPDATE SET amount = 1",
        ],
    ),
    "materialized_views": Feature(
        """CREATE MATERIALIZED VIEW totals AS SELECT id, amount FROM copies UNION ALL
            SELECT 0, count(*) FROM items;
        CREATE UNIQUE INDEX ON totals (id)""",
        [
            "REFRESH MATERIALIZED VIEW <totals|CONCURRENTLY totals|totals WITH NO DATA>",
            "REFRESH MATERIALIZED VIEW <|CONCURRENTLY> totals",
            "<CREATE MATERIALIZED VIEW first.cached AS TABLE totals"
            "|DROP MATERIALIZED VIEW IF EXISTS first.cached>",
            "INSERT INTO second.notes SELECT TAG, sum(amount) FROM totals<| WHERE id = KEY>",
            "INSERT INTO <copies|items> VALUES (<KEY|TAG>, AMOUNT)",
        ],
    ),
    "exclusion": Feature(
        """CREATE EXTENSION IF NOT EXISTS btree_gist;
        CREATE TABLE bookings (id int PRIMARY KEY, item int REFERENCES items ON DELETE CASCADE,
            hours int4range, EXCLUDE USING gist (item WITH =, hours WITH &&))""",
        [
            "INSERT INTO bookings VALUES (TAG, KEY, '[AMOUNT,<5|9|>)')<| ON CONFLICT DO NOTHING>",
            "INSERT INTO bookings VALUES (KEY, 1, int4range(KEY, 4))",
            "<UPDATE bookings SET hours = '[0,KEY)'|DELETE FROM bookings> WHERE id = KEY",
            "ALTER TABLE copies <ADD CONSTRAINT apart EXCLUDE (amount WITH =)"
            "|DROP CONSTRAINT IF EXISTS apart>",
            "INSERT INTO copies VALUES (TAG, AMOUNT)",
        ],
    ),
    "aggregates": Feature(
        """CREATE FUNCTION add_amount(int, int) RETURNS int LANGUAGE plpgsql
            AS 'BEGIN RETURN $1 + coalesce(public.get_amount($2), 0); END';
        CREATE AGGREGATE total(int) (SFUNC = add_amount, STYPE = int, INITCOND = 0)""",
        [
            "INSERT INTO second.notes SELECT TAG, total(id) FROM <items|copies>",
            "UPDATE counter SET amount = (SELECT max(t) FROM (SELECT total(id) OVER (ORDER BY id) t"
            " FROM items) w) % 9",
            "CREATE OR REPLACE AGGREGATE public.total(int) "
            "(SFUNC = <add_amount|int4pl>, STYPE = int, INITCOND = AMOUNT)",
            "<DROP AGGREGATE IF EXISTS total(int)|UPDATE items SET amount = AMOUNT WHERE id = KEY>",
        ],
    ),
    "token_indexes": Feature(
        """ALTER TABLE items ADD tags int[] DEFAULT '{1}', ADD note text DEFAULT 'lost parcels';
        CREATE INDEX items_tags ON items USING gin (tags);
        CREATE INDEX items_words ON items USING gin (to_tsvector('english', note))""",
        [
            "UPDATE items SET <tags = '{KEY,KEY}'|note = 'sorted parcel'|tags = NULL> "
            "WHERE id = KEY",
            "UPDATE items SET <amount = amount + 1|tags = '{KEY}'> WHERE tags && '{KEY}'",
            "INSERT INTO second.notes SELECT TAG, sum(id) FROM items "
            "WHERE to_tsvector('english', note) @@ '<sort|lost & parcel|par:*>'",
            "INSERT INTO items (id, tags) SELECT TAG, '{KEY}' "
            "WHERE NOT EXISTS (SELECT FROM items WHERE tags @> '{KEY}')",
            "<DROP INDEX IF EXISTS items_tags|CREATE INDEX items_tags ON items USING gin (tags)>",
        ],
    ),
    "external_values": Feature(
        """ALTER TABLE items ADD body text, ALTER label SET STORAGE EXTERNAL;
        UPDATE items SET body = repeat(id::text, 2000)""",
        [
            "UPDATE items SET body = <repeat('KEY', 2000)|left(body, 9)|NULL> WHERE id = KEY",
            "UPDATE items SET <amount = amount + 1|id = KEY|label = 'bb'> WHERE id = KEY",
            "INSERT INTO second.notes SELECT TAG, sum(length(body) + ascii(body)) FROM items",
            "ALTER TABLE items ALTER <body|label> SET STORAGE <EXTERNAL|EXTENDED|MAIN>",
            "DELETE FROM items WHERE id = KEY<| RETURNING md5(body)>",
        ],
    ),
    "collations": Feature(
        "CREATE INDEX items_label ON items (label)",
        [
            'ALTER TABLE items ALTER label TYPE text COLLATE "<C|sv-x-icu|default>"',
            "UPDATE items SET label = '<ä|Ä|Z|b>' WHERE id = KEY",
            "UPDATE items SET kind = KEY WHERE label <BETWEEN 'a' AND 'z'|ILIKE 'ä'> RETURNING id",
            "INSERT INTO second.notes SELECT TAG, id FROM items ORDER BY label, id LIMIT 1",
            "<CREATE UNIQUE INDEX IF NOT EXISTS once ON items (lower(label))"
            "|DROP INDEX IF EXISTS once>",
        ],
    ),
    "temporary_tables": Feature(
        "",
        [
            "CREATE TEMP TABLE IF NOT EXISTS drafts <|ON COMMIT DROP|ON COMMIT DELETE ROWS> "
            "AS SELECT id, amount FROM items",
            "CREATE TEMP TABLE IF NOT EXISTS drafts (id int, amount int); "
            "INSERT INTO drafts VALUES (KEY, AMOUNT)",
            "INSERT INTO second.notes SELECT TAG, sum(amount) FROM drafts",
            "<UPDATE drafts SET amount = get_amount(id)|DROP TABLE IF EXISTS drafts>",
        ],
    ),
    "notifications": Feature(
        """CREATE FUNCTION send_change() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
            PERFORM pg_notify('changes', concat(TG_OP, OLD.id, NEW.amount)); RETURN NULL; END $$;
        CREATE TRIGGER sent AFTER INSERT OR UPDATE OR DELETE ON items FOR EACH ROW
            EXECUTE FUNCTION send_change()""",
        [
            "NOTIFY changes, '<TAG|KEY>'",
            "UPDATE counter SET amount = amount + 1 RETURNING pg_notify('changes', amount::text)",
            "UPDATE items SET amount = amount - AMOUNT WHERE id = KEY",
        ],
    ),
}
# Row security needs a role that is no superuser, which these topics would change.
PAIRED_TOPICS = [topic for topic in TOPICS if topic not in ("roles", "owners")]


def make_setup(feature_names):
    setup, separator, rest = SETUP.partition("CREATE INDEX items_kind")
    if "partitions" in feature_names:
        setup = re.sub(r";\s*$", f" PARTITION BY LIST (id); {FEATURES['partitions'].setup};", setup)
    scripts = [FEATURES[name].setup for name in feature_names if name != "partitions"]
    grant = "GRANT ALL ON ALL TABLES IN SCHEMA public TO staff"
    return ";".join([setup + separator + rest, *scripts, grant])


def choose_feature_case(seed):
    """Consecutive seeds cover every feature."""
    generator = random.Random(seed)
    first_name = list(FEATURES)[seed % len(FEATURES)]
    names = [first_name, generator.choice([name for name in FEATURES if name != first_name])]
    topic = generator.choice(["keys", "ranges", generator.choice(PAIRED_TOPICS)])
    templates = [template for name in names for template in FEATURES[name].templates]
    return Case(
        name="+".join([*names, topic]),
        templates=templates + generator.sample(TOPICS[topic], 5),
        level=generator.choice(ISOLATION_LEVELS),
        user=APPLICATION_ROLE if "row_security" in names else "admin",
        setup=make_setup(names),
        reads_ranges=True,
    )


class FeatureDatabase(Database):
    """Its state includes the notifications since the last read, and the first database's rows."""

    def __init__(self, node):
        self._first_database = Database(node)
        self._first_database.reset_schema()
        node.execute_sql(f"CREATE DATABASE depot {ICU_DATABASE_OPTIONS}")
        self.node, self.name = node, "depot"
        self.session = Session(node, dbname="depot", **{"quorate.read_consistency": "linearizable"})
        self._listener = node.open_connection(dbname="depot")
        self._listener.execute("LISTEN changes")

    def receive_payloads(self):
        self.session.require_success("NOTIFY changes, 'end'")
        payloads = (notification.payload for notification in self._listener.notifies())
        return tuple(enumerate(iter(payloads.__next__, "end")))

    def reset_schema(self, setup):
        self.session.require_success("DISCARD TEMP")
        super().reset_schema(setup)
        self.receive_payloads()

    def read_state(self):
        first_rows = self._first_database.session.require_success("TABLE items; TABLE copies")
        return [*super().read_state(), *first_rows, Result("NOTIFY", self.receive_payloads())]
