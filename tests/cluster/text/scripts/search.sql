CREATE EXTENSION IF NOT EXISTS pg_trgm;
CREATE TABLE notes (id int PRIMARY KEY, title varchar(40), body text, language regconfig DEFAULT 'german', words tsvector, local_words tsvector,
  weighted tsvector GENERATED ALWAYS AS (setweight(to_tsvector('english', coalesce(title, '')), 'A') || to_tsvector(language, body)) STORED,
  tags text[], details jsonb);
CREATE TRIGGER a BEFORE INSERT OR UPDATE ON notes FOR EACH ROW EXECUTE FUNCTION tsvector_update_trigger('words', 'pg_catalog.english', 'title', 'body');
CREATE TRIGGER b BEFORE INSERT OR UPDATE ON notes FOR EACH ROW EXECUTE FUNCTION tsvector_update_trigger_column(local_words, language, body);
CREATE INDEX ON notes USING gist (words);
CREATE INDEX ON notes USING gin (weighted, tags);
CREATE INDEX ON notes USING gin (to_tsvector('english', body)) WHERE id > 0;
CREATE INDEX ON notes USING gin (title gin_trgm_ops, details jsonb_path_ops);
INSERT INTO notes (id, title, body, tags, details) VALUES (1, 'Damaged parcels', 'Die Häuser in München', '{a,b}', '{"size": 1.0}'),
  (2, NULL, 'left at www.example.com/door by anna@example.com', '{}', '["x"]'), (3, 'The parcel', 'was left-handed', NULL, NULL);
UPDATE notes SET body = body || ' today' WHERE id = 1;
UPDATE notes SET words = 'kept', id = 4 WHERE id = 3;
SELECT * FROM notes ORDER BY id;
UPDATE notes SET title = title WHERE words @@ 'kept' RETURNING words;
SELECT id, ts_rank(weighted, q), ts_headline(title, q) FROM notes, websearch_to_tsquery('parcel -lost') q WHERE weighted @@ q ORDER BY 1;
BEGIN;
SAVEPOINT before_change;
UPDATE notes SET tags = tags || '{c}' WHERE tags && '{a,c}';
SELECT id, tags FROM notes WHERE tags @> '{c}';
ROLLBACK TO before_change;
DELETE FROM notes WHERE tags <@ '{c}' RETURNING id;
COMMIT;
SELECT indexdef FROM pg_indexes WHERE tablename = 'notes' ORDER BY indexname;
SELECT amname, opcname, indkey FROM pg_index JOIN pg_class c ON c.oid = indexrelid JOIN pg_am a ON a.oid = relam JOIN pg_opclass o ON o.oid = indclass[0]
  WHERE indrelid = 'notes'::regclass ORDER BY relname;
SELECT pg_get_triggerdef(oid), tgfoid::regproc FROM pg_trigger ORDER BY tgname;
CREATE TABLE copies (LIKE notes INCLUDING INDEXES);
INSERT INTO copies SELECT * FROM notes;
ALTER TABLE copies ALTER tags TYPE varchar(5)[];
ALTER TABLE copies ALTER details TYPE text; -- fails
SELECT id FROM copies WHERE tags @> '{b}' AND details @> '{"size": 1}';
CREATE TRIGGER c BEFORE UPDATE ON copies FOR EACH ROW EXECUTE FUNCTION suppress_redundant_updates_trigger();
UPDATE copies SET title = 'The parcel';
CREATE UNIQUE INDEX ON notes USING gin (tags); -- fails
CREATE INDEX ON notes USING gin (body); -- fails
CREATE INDEX ON notes USING gin (tags DESC); -- fails
CREATE INDEX ON notes USING gin (tags jsonb_ops); -- fails
CREATE INDEX ON notes USING gin (to_tsvector(body)); -- fails
SELECT to_tsvector('missing', 'a'); -- fails
SELECT to_tsvector('{"a": "the parcels", "b": [1, "were sorted"]}'::json), jsonb_to_tsvector('simple', '{"a": "b", "c": [1.5, true]}', '["key", "numeric"]'),
  ts_headline('{"a": ["sorted parcels", 1]}'::jsonb, 'sort'::tsquery), ts_lexize('english_stem', 'running'), 'fat cats' @@ 'cat';
SELECT ts_delete(weighted, 'haus'), ts_filter(weighted, '{a}'), strip(weighted), length(weighted), array_to_tsvector(tsvector_to_array(weighted)) FROM notes ORDER BY 1;
SELECT * FROM unnest('a:1A,3 b'::tsvector);
SELECT cfgname, to_tsvector(oid, 'the parcels los paquetes Pakete посылки δέματα') FROM pg_ts_config ORDER BY 1;
SET default_text_search_config = german;
SELECT to_tsvector('die Pakete'), get_current_ts_config(), current_setting('default_text_search_config');
SELECT show_trgm('Kölner Str. 5'), similarity('München', 'Munchen'), 'word' <<-> 'two words', public.strict_word_similarity('word', 'two words');
SET pg_trgm.similarity_threshold = 0.9;
SELECT 'parcel' % 'parcels', show_limit();
CREATE VIEW forms AS SELECT normalize(s) AS a, normalize(s, NFKD) AS b, s IS NFD NORMALIZED AS c FROM unnest(ARRAY[U&'Mu\0308nchen', 'Köln ²']) s;
SELECT *, md5(normalize(repeat(b, 9000))), pg_get_viewdef('forms') FROM forms;
CREATE TABLE events (id int, tags int[], town text) PARTITION BY HASH (id);
CREATE TABLE events_0 PARTITION OF events FOR VALUES WITH (MODULUS 2, REMAINDER 0);
CREATE INDEX ON events USING gin (tags);
CREATE INDEX ON events (town COLLATE "sv-x-icu");
CREATE TABLE events_1 (LIKE events);
CREATE INDEX ON events_1 (tags);
ALTER TABLE events ATTACH PARTITION events_1 FOR VALUES WITH (MODULUS 2, REMAINDER 1);
INSERT INTO events SELECT n, ARRAY[n, n + 1], chr(220 + n) FROM generate_series(1, 20) n;
REINDEX TABLE events;
SELECT id FROM events WHERE tags @> '{5}' ORDER BY id;
SELECT id FROM events ORDER BY town COLLATE "sv-x-icu" LIMIT 9;
SELECT indexdef FROM pg_indexes WHERE tablename LIKE 'events%' ORDER BY indexname;
SELECT to_tsvector('', 'a'); -- fails
SELECT 'a:16383 b:1'::tsvector || 'a:1A b:1,2B';
CREATE TABLE alerts (id int, query tsquery PRIMARY KEY, queries tsquery[]);
CREATE TABLE forms_of_queries AS SELECT id, query::tsquery FROM unnest(ARRAY['a:A', 'a', 'a:*', 'b', 'a:B & !b:*', 'a & !b', 'a:* <2> b', 'a <-> b:C', 'a <2> b:D', '']) WITH ORDINALITY AS t(query, id);
SELECT a.id, b.id, a.query < b.query, a.query = b.query, ARRAY[a.query] = ARRAY[b.query] FROM forms_of_queries a, forms_of_queries b ORDER BY 1, 2;
SELECT array_agg(id ORDER BY id), count(DISTINCT query) FROM forms_of_queries GROUP BY query ORDER BY query;
SELECT a.query, b.query, 'a:1B'::tsvector @@ b.query FROM forms_of_queries a JOIN forms_of_queries b USING (query) ORDER BY a.id, b.id;
INSERT INTO alerts SELECT id, query, ARRAY[query] FROM forms_of_queries ORDER BY id ON CONFLICT DO NOTHING;
INSERT INTO alerts VALUES (11, 'b:AB*'); -- fails
CREATE INDEX ON alerts (queries DESC);
UPDATE alerts SET query = 'b:C*' WHERE query = 'b:D' RETURNING *;
SELECT * FROM alerts WHERE query IN ('a', 'b', 'a:D & !b') OR queries = '{a<2>b}' ORDER BY query;
