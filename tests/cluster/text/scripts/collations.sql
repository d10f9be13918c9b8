CREATE TABLE towns (id int PRIMARY KEY, plain text, german text COLLATE "de-DE-x-icu", swedish varchar(20) COLLATE "sv-x-icu",
  unicode text COLLATE "C.utf8", padded char(14) COLLATE "und-x-icu", bytes text COLLATE "C");
INSERT INTO towns SELECT n, s, s, s, s, s, s FROM unnest(ARRAY['Zwickau', 'aachen', 'Ängelholm', 'MÜNCHEN', 'münchen', 'Munster',
  'Gießen', 'Giessen', 'İzmir', 'Łódź', 'ΑΘΉΝΑΣ', 'd''Ivry-le bel', '', '10 a', '9 a', NULL]) WITH ORDINALITY t(s, n);
SELECT 'MÜNCHEN' ILIKE 'münchen', 'MÜNCHEN' ILIKE 'münchen' COLLATE "C.utf8", lower('I' COLLATE "tr-x-icu"), upper('ü' || 1);
SELECT array_agg(id ORDER BY plain), array_agg(id ORDER BY german), array_agg(id ORDER BY swedish DESC), array_agg(id ORDER BY unicode),
  array_agg(id ORDER BY padded), array_agg(id ORDER BY german COLLATE "C"), string_agg(DISTINCT german, ',') FROM towns;
SELECT lower(plain), upper(german), lower(german), initcap(german), upper(unicode), lower(unicode), initcap(unicode), initcap(bytes) FROM towns ORDER BY id;
SELECT min(german), max(german), max(swedish), max(padded), max(plain), max(ARRAY[german]), max(unicode),
  percentile_disc(0.5) WITHIN GROUP (ORDER BY german), mode() WITHIN GROUP (ORDER BY swedish DESC) FROM towns;
SELECT german < 'b', plain >= 'b', german BETWEEN 'a' AND 'n', greatest(german, 'm'), least(swedish, 'm', NULL), german < ALL (ARRAY['b', 'Z']),
  german > ANY (SELECT 'm'), (german, id) < ('m', 3), ARRAY[german] < ARRAY['m'], ROW(german)::record < ROW('m'::text COLLATE "de-DE-x-icu")::record,
  text_lt(german, 'b'), width_bucket(german, ARRAY['b', 'M']) FROM towns ORDER BY id;
SELECT id FROM towns ORDER BY ROW(swedish, id);
SELECT id FROM towns ORDER BY to_jsonb(ARRAY[plain]), id;
SELECT id, rank() OVER (ORDER BY german), max(swedish) OVER (ORDER BY id) FROM towns ORDER BY id;
SELECT DISTINCT ON (lower(german)) german FROM towns ORDER BY lower(german), german DESC;
SELECT german FROM towns UNION SELECT 'Bonn' ORDER BY 1;
SELECT 'Bonn' UNION ALL SELECT swedish FROM towns ORDER BY 1 LIMIT 7;
SELECT s FROM (VALUES ('b'), ('Ä' COLLATE "de-x-icu"), ('Z')) v(s) ORDER BY s;
SELECT s FROM unnest(ARRAY['b', 'Ä', 'Z'] COLLATE "de-x-icu") s ORDER BY s;
SELECT unnest(ARRAY(SELECT swedish FROM towns)) ORDER BY 1;
WITH RECURSIVE r(s) AS (SELECT 'ä' COLLATE "de-x-icu" UNION SELECT upper(s) FROM r) SELECT s FROM r ORDER BY s;
SELECT id FROM towns t ORDER BY (SELECT swedish FROM towns WHERE id = t.id);
SELECT id FROM towns ORDER BY CASE bytes WHEN 'x' THEN 'y' ELSE coalesce(german, '') || '' END, id;
SELECT german ~* 'mü', unicode ~ '^\w+$', plain ~ '[[:upper:]]{2}', bytes ~ '^\w+$', unicode ~ '\mn', german ~ 'e\y', unicode ~* '[ä-ü]\Y',
  regexp_replace(german, '\W', '_', 'g'), substring(unicode FROM '[[:lower:]]+'), german SIMILAR TO '\w{1,200}', unicode NOT ILIKE '%Ü%',
  jsonb_path_exists(to_jsonb(plain), '$ ? (@ like_regex "ü" flag "i")') FROM towns ORDER BY id;
SELECT regexp_split_to_table('été à Köln' COLLATE "C.utf8", '\W');
SELECT collation FOR (plain), collation FOR (german || plain), collation FOR (german || swedish), collation FOR ('a'), collation FOR (current_user::text) FROM towns LIMIT 1;
SELECT german < swedish FROM towns; -- fails
SELECT german = swedish FROM towns; -- fails
SELECT lower(german || swedish) FROM towns; -- fails
SELECT german || swedish FROM towns ORDER BY 1; -- fails
SELECT (german || swedish) COLLATE "C" FROM towns ORDER BY 1;
SELECT german FROM towns UNION SELECT swedish FROM towns; -- fails
SELECT 'a' COLLATE "C" < lower('b' COLLATE "de-x-icu"); -- fails
SELECT 1 COLLATE "C.utf8"; -- fails
SELECT 'a' COLLATE "missing"; -- fails
CREATE TABLE joined AS SELECT german || swedish AS name FROM towns; -- fails
CREATE TABLE copied AS SELECT lower(german) AS name, plain COLLATE "sv-x-icu" FROM towns;
CREATE TABLE similar_towns (LIKE towns);
CREATE VIEW names AS SELECT upper(swedish) AS name, plain COLLATE "pl-x-icu" < 'm' AS is_early FROM towns;
SELECT * FROM names ORDER BY name, is_early;
CREATE OR REPLACE VIEW names AS SELECT upper(german) AS name, true AS is_early FROM towns; -- fails
CREATE DOMAIN town_name AS text COLLATE "sv-x-icu" CHECK (VALUE < 'zz' OR 'ä' > 'z');
SELECT upper(plain::town_name), plain::town_name > 'z' FROM towns WHERE id < 5 ORDER BY id;
CREATE TYPE place AS (name text COLLATE "de-x-icu", number int);
SELECT upper((p).name) FROM (SELECT ROW(plain, id)::place AS p FROM towns OFFSET 0) t ORDER BY p;
CREATE FUNCTION precedes(a text, b text) RETURNS bool LANGUAGE sql AS 'SELECT a < b';
CREATE FUNCTION capitalize(a text) RETURNS text LANGUAGE plpgsql
  AS 'DECLARE b text := a; c text COLLATE "tr-x-icu" := ''i''; BEGIN RETURN concat(upper(b), upper(c)); END';
SELECT precedes(german, 'b'), precedes(bytes, 'b'), precedes(plain, 'b'), capitalize(german), capitalize(bytes) FROM towns ORDER BY id;
CREATE UNIQUE INDEX ON towns (german);
CREATE INDEX ON towns (swedish DESC, id);
CREATE INDEX ON towns (plain COLLATE "pl-x-icu");
CREATE INDEX ON towns (plain);
CREATE INDEX ON towns (german text_pattern_ops);
CREATE INDEX ON towns (lower(unicode));
CREATE INDEX ON towns (padded);
SELECT indexdef FROM pg_indexes WHERE tablename = 'towns' ORDER BY indexname;
SELECT german FROM towns WHERE german > 'b' AND german <= 'münchen' ORDER BY german LIMIT 5;
SELECT german FROM towns WHERE german IN ('Zwickau', 'aachen', 'Łódź') ORDER BY german DESC LIMIT 5;
SELECT german FROM towns WHERE german LIKE 'M%' ORDER BY german;
SELECT swedish FROM towns WHERE swedish COLLATE "C" > 'Z' ORDER BY swedish COLLATE "C" LIMIT 5;
SELECT swedish FROM towns WHERE (swedish, id) > ('Munster', 0) ORDER BY swedish LIMIT 3;
SELECT plain FROM towns WHERE plain >= 'l' COLLATE "pl-x-icu" ORDER BY plain COLLATE "pl-x-icu" LIMIT 2;
SELECT plain FROM towns WHERE plain >= 'l' ORDER BY plain LIMIT 3;
SELECT id FROM towns WHERE lower(unicode) = 'münchen' OR padded = 'aachen' ORDER BY id;
SELECT id FROM towns WHERE lower(unicode COLLATE "C") = 'münchen';
SELECT min(german), max(german), max(german COLLATE "C") FROM towns;
CREATE TABLE depots (town text REFERENCES towns (german) ON UPDATE CASCADE, code text COLLATE "de-x-icu" PRIMARY KEY CHECK (code < 'Z'));
CREATE INDEX ON depots (town COLLATE "sv-x-icu");
INSERT INTO depots VALUES ('Łódź', 'b'), ('Gießen', 'Ä'), ('Łódź', 'C');
INSERT INTO depots VALUES ('łódź', 'x'); -- fails
UPDATE towns SET german = 'Lodz' WHERE german = 'Łódź';
SELECT * FROM depots WHERE code > 'a' ORDER BY code LIMIT 3;
INSERT INTO towns (id, german) VALUES (99, 'Lodz') ON CONFLICT (german) DO UPDATE SET bytes = 'again' RETURNING id;
ALTER TABLE depots ALTER code TYPE text COLLATE "C"; -- fails
ALTER TABLE towns ALTER swedish TYPE text COLLATE "da-x-icu"; -- fails
DROP VIEW names;
ALTER TABLE towns ALTER swedish TYPE text COLLATE "de-x-icu", ALTER plain TYPE varchar(30);
ALTER TABLE towns ALTER unicode TYPE text COLLATE "C";
SELECT swedish FROM towns WHERE swedish > 'a' ORDER BY swedish LIMIT 3;
SELECT id FROM towns WHERE lower(unicode) = 'münchen';
SELECT indexdef FROM pg_indexes WHERE tablename = 'towns' ORDER BY indexname;
DELETE FROM copied WHERE plain IS NULL;
CREATE UNIQUE INDEX copied_key ON copied (plain);
ALTER TABLE copied ADD PRIMARY KEY USING INDEX copied_key;
SELECT * FROM copied WHERE plain > 'm' OR plain = 'aachen' ORDER BY plain;
SELECT table_name::text, column_name::text, collation_name::text FROM information_schema.columns WHERE table_schema = 'public' ORDER BY 1, 2;
SELECT attname, collname, collprovider, colliculocale FROM pg_attribute JOIN pg_collation c ON c.oid = attcollation WHERE attrelid = 'towns'::regclass ORDER BY attnum;
SELECT datlocprovider, datcollate, datctype, daticulocale, current_setting('lc_ctype') FROM pg_database WHERE datname = current_database();
CREATE TABLE keyed (name text COLLATE "de-x-icu" PRIMARY KEY, bytes text COLLATE "C");
CREATE INDEX ON keyed (bytes COLLATE "de-x-icu");
INSERT INTO keyed SELECT plain, plain FROM towns WHERE plain <> '';
SELECT name FROM keyed ORDER BY name;
SELECT min(name), max(name) FROM keyed WHERE name > 'a';
SELECT bytes FROM keyed ORDER BY bytes LIMIT 9;
SELECT bytes FROM keyed ORDER BY bytes COLLATE "sv-x-icu" LIMIT 9;
SELECT bytes FROM keyed ORDER BY bytes COLLATE "de-x-icu", name LIMIT 9;
CREATE FUNCTION upper_by_default(a text) RETURNS text RETURN upper(a);
SELECT upper_by_default('ä' COLLATE "de-x-icu");
SELECT id FROM towns ORDER BY ROW(convert_to(plain, 'UTF8'));
SELECT array_agg(id ORDER BY t) FROM (SELECT md5(plain)::uuid, id FROM towns) t;
CREATE FUNCTION choose_later(text, text) RETURNS text LANGUAGE sql AS 'SELECT greatest($1, $2)';
CREATE AGGREGATE latest(text) (SFUNC = choose_later, STYPE = text);
CREATE AGGREGATE shout(text) (SFUNC = textcat, STYPE = text, FINALFUNC = upper);
SELECT latest(s), latest(s COLLATE "de-x-icu"), latest(s COLLATE "sv-x-icu"), latest(s COLLATE "C") FROM unnest('{ä,z,B}'::text[]) s;
SELECT shout(s), shout(s COLLATE "de-x-icu"), shout(s COLLATE "C") FROM unnest('{ä,z,B}'::text[]) s;
CREATE PROCEDURE raise_case(INOUT s text) LANGUAGE plpgsql AS 'BEGIN s := upper(s); END';
CALL raise_case('ä' COLLATE "de-x-icu");
CALL raise_case('ä' COLLATE "C");
CREATE FUNCTION raise_dynamically(INOUT s text) LANGUAGE plpgsql AS $$ BEGIN EXECUTE 'SELECT upper($1)' INTO s USING s; END $$;
SELECT raise_dynamically('ä' COLLATE "de-x-icu"), raise_dynamically('ä' COLLATE "C");
CREATE VIEW fields AS SELECT a < 'b' AS a, b < 'b' AS b FROM json_to_record('{"a": "ä", "b": "ä"}') AS t (a text COLLATE "de-x-icu", b text COLLATE "C");
SELECT *, pg_get_viewdef('fields') LIKE '%COLLATE "de-x-icu"%' FROM fields;
CREATE FUNCTION make_word() RETURNS record LANGUAGE sql AS $$ SELECT 'ä'::text $$;
CREATE VIEW words AS SELECT a < 'b' AS a FROM make_word() AS t (a text COLLATE "de-x-icu");
SELECT *, pg_get_viewdef('words') LIKE '%COLLATE "de-x-icu"%' FROM words;
