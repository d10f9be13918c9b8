CREATE TABLE parcels (id int, code text, note text, size point, PRIMARY KEY (id) INCLUDE (code), UNIQUE (code) INCLUDE (note, size))
CREATE INDEX ON parcels (lower(note)) INCLUDE (id) WHERE id > 0
INSERT INTO parcels SELECT n, 'c' || n, 'N' || n % 7 FROM generate_series(1, 500) n
INSERT INTO parcels VALUES (0, 'c1', 'other')
SELECT indexname, indexdef FROM pg_indexes WHERE schemaname = current_schema
SELECT indnatts, indnkeyatts, indkey, pg_get_indexdef(indexrelid, 2, true) FROM pg_index WHERE indrelid = 'parcels'::regclass
SELECT conkey, pg_get_constraintdef(oid) FROM pg_constraint WHERE conrelid = 'parcels'::regclass
CREATE INDEX ON parcels (id) INCLUDE (missing)
CREATE INDEX ON parcels (id) INCLUDE ((id + 1))
CREATE TABLE copied (extra int, LIKE parcels INCLUDING INDEXES)
ALTER TABLE copied DROP size
SELECT indexdef FROM pg_indexes WHERE schemaname = current_schema
REINDEX TABLE parcels
REINDEX INDEX parcels_lower_id_idx
REINDEX INDEX CONCURRENTLY parcels_pkey
REINDEX SCHEMA index_options
REINDEX INDEX parcels
REINDEX TABLE missing
BEGIN
DELETE FROM parcels WHERE id > 100
REINDEX TABLE parcels
COMMIT
SELECT 1; REINDEX TABLE CONCURRENTLY parcels
SELECT count(*) FROM parcels WHERE lower(note) = 'n1' AND id > 0
INSERT INTO parcels VALUES (0, 'c1')
CREATE TABLE covered (id int, note text, CONSTRAINT covering UNIQUE (id) INCLUDE (note))
SELECT n, p, pg_index_column_has_property('covering'::regclass, n, p) FROM generate_series(1, 3) n,
  unnest('{asc,orderable,distance_orderable,returnable,search_nulls,unknown}'::text[]) p
