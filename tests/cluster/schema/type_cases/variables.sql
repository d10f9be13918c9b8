-- array_after_drop_column
CREATE TABLE devices (id int PRIMARY KEY, code text, target uuid, note text)
INSERT INTO devices VALUES (1, 'n', 'a0eebc99-9c0b-4ef8-bb6d-6bb9bd380a11')
CREATE TABLE targets (source text, target uuid)
DO $$ DECLARE saved devices[]; item devices; BEGIN
  SELECT array_agg(d) INTO saved FROM devices d;
  ALTER TABLE devices DROP code;
  INSERT INTO targets VALUES ('subscript', saved[1].target);
  INSERT INTO targets SELECT 'unnest', target FROM unnest(saved);
  FOREACH item IN ARRAY saved LOOP INSERT INTO targets VALUES ('foreach', item.target); END LOOP;
  END $$ -- expect 00000
SELECT count(*), min(target::text), max(target::text) FROM targets
  -- expect 3|a0eebc99-9c0b-4ef8-bb6d-6bb9bd380a11|a0eebc99-9c0b-4ef8-bb6d-6bb9bd380a11

-- row_after_drop_and_add
CREATE TABLE accounts (id int, legacy int, balance int)
INSERT INTO accounts VALUES (1, 999, 50)
CREATE FUNCTION get_balance(accounts) RETURNS int LANGUAGE sql AS 'SELECT $1.balance'
DO $$ DECLARE saved accounts; copied accounts; BEGIN
  DELETE FROM accounts RETURNING * INTO saved;
  ALTER TABLE accounts DROP legacy, ADD legacy int;
  copied = saved;
  copied.legacy = get_balance(saved);
  INSERT INTO accounts VALUES (saved.*), (copied.*);
  END $$ -- expect 00000
SELECT * FROM accounts -- expect 1|50|50;1|50|NULL

-- exchanged_names
CREATE TYPE size AS (width int, height int)
CREATE TABLE results (width int, height int)
DO $$ DECLARE saved size[] = ARRAY[ROW(1, 2)::size]; BEGIN
  ALTER TYPE size RENAME ATTRIBUTE width TO other;
  ALTER TYPE size RENAME ATTRIBUTE height TO width;
  ALTER TYPE size RENAME ATTRIBUTE other TO height;
  INSERT INTO results SELECT width, height FROM unnest(saved);
  END $$
SELECT * FROM results

-- nested_row_is_stored_with_new_fields
CREATE TYPE size AS (depth int, width int)
CREATE TYPE crate AS (sizes size[], label text)
CREATE TABLE old_boxes (box crate)
INSERT INTO old_boxes VALUES (ROW(ARRAY[ROW(1, 2)::size], 'a'))
DO $$ DECLARE saved record; BEGIN
  SELECT * INTO saved FROM old_boxes;
  DROP TABLE old_boxes;
  ALTER TYPE size DROP ATTRIBUTE depth, ADD ATTRIBUTE height int;
  CREATE TABLE boxes (box crate);
  INSERT INTO boxes VALUES (saved.box);
  END $$ -- expect 00000
SELECT to_jsonb(box) FROM boxes -- expect {"label": "a", "sizes": [{"width": 2, "height": null}]}

-- retyped_field
CREATE TABLE hosts (id int, address text)
INSERT INTO hosts VALUES (1, 'n')
CREATE TABLE results (value text)
DO $$ DECLARE saved hosts[]; BEGIN
  SELECT array_agg(h) INTO saved FROM hosts h;
  ALTER TABLE hosts ALTER address TYPE inet USING NULL;
  INSERT INTO results VALUES (saved[1].address);
  END $$ -- expect 42804
DO $$ DECLARE saved hosts; unused hosts[]; BEGIN
  SELECT * INTO saved FROM hosts;
  unused = ARRAY[saved];
  ALTER TABLE hosts ALTER address TYPE inet USING NULL, ALTER id TYPE bigint;
  INSERT INTO results VALUES (saved.id || saved.address);
  END $$ -- expect 00000
SELECT * FROM results -- expect 1n

-- loop_continues_after_drop_column
CREATE TABLE invoices (id int PRIMARY KEY, old_fee int, total int, tax int)
INSERT INTO invoices VALUES (1, 5, 100, 20), (2, 5, 200, 40)
CREATE TABLE payments (id int, amount int)
DO $$ DECLARE invoice invoices; BEGIN
  FOR invoice IN SELECT * FROM invoices ORDER BY id LOOP
    COMMIT;
    ALTER TABLE invoices DROP IF EXISTS old_fee;
    INSERT INTO payments VALUES (invoice.id, invoice.total);
  END LOOP;
  END $$ -- expect 00000
SELECT * FROM payments -- expect 1|100;2|200

-- function_changes_type_while_query_runs
CREATE TYPE pair AS (a int, b int, c int)
CREATE FUNCTION make_pair(n int) RETURNS pair LANGUAGE plpgsql AS $$ DECLARE r pair; BEGIN
  r.b = 2; r.c = 3; ALTER TYPE pair DROP ATTRIBUTE IF EXISTS a; RETURN r; END $$
SELECT (make_pair(n)).b FROM generate_series(1, 2) n -- expect 2;2

-- dropped_type
CREATE TYPE pair AS (a int, b int)
DO $$ DECLARE saved pair[] = ARRAY[ROW(1, 2)::pair]; BEGIN
  DROP TYPE pair; PERFORM saved[1].a; END $$ -- expect 42704

-- cursor_of_loop_is_pinned
CREATE FUNCTION replace_cursor(command text) RETURNS void LANGUAGE plpgsql AS $$
  DECLARE items CURSOR FOR SELECT ARRAY[1] AS numbers; same_name refcursor = 'items'; BEGIN
  FOR item IN items LOOP
    IF command = '' THEN CLOSE same_name; ELSE EXECUTE command; END IF;
    OPEN same_name FOR SELECT 77777777 WHERE false;
  END LOOP; END $$
SELECT replace_cursor('')
SELECT replace_cursor('CLOSE items')
SELECT replace_cursor('CLOSE ALL') -- expect 24000
SELECT replace_cursor($$DO 'DECLARE c refcursor = ''items''; BEGIN CLOSE c; END'$$)

-- argument_from_before_the_change
CREATE TYPE size AS (width int, height int)
CREATE TYPE crate AS (size size)
CREATE FUNCTION migrate() RETURNS int LANGUAGE plpgsql AS $$ BEGIN
  ALTER TYPE size DROP ATTRIBUTE width, ADD ATTRIBUTE depth int;
  CREATE TABLE archive (sizes size[], crate crate); RETURN 1; END $$
CREATE FUNCTION store_values(size[], crate, int) RETURNS void LANGUAGE plpgsql
  AS 'BEGIN INSERT INTO archive VALUES ($1, $2); END'
SELECT store_values(ARRAY[ROW(1, 2)::size], ROW(ROW(3, 4)::size), migrate())
SELECT sizes[1].height, (crate).size.height FROM archive
