CREATE ROLE column_group
CREATE ROLE column_clerk IN ROLE column_group
CREATE ROLE column_author
GRANT ALL ON SCHEMA column_privileges TO column_group, column_author
CREATE TABLE staff (unused int, id int PRIMARY KEY, name text, salary int DEFAULT 0, tags int[])
ALTER TABLE staff DROP unused
CREATE INDEX ON staff (salary)
CREATE INDEX ON staff ((salary + 1)) WHERE salary > 0
INSERT INTO staff VALUES (1, 'a', 10), (2, 'b', 20)
CREATE FUNCTION get_salary(int) RETURNS int STABLE RETURN (SELECT salary FROM staff WHERE id = $1)
CREATE FUNCTION get_name(int) RETURNS text STABLE RETURN (SELECT name FROM staff WHERE id = $1)
CREATE FUNCTION list_salaries() RETURNS SETOF int STABLE LANGUAGE sql AS 'SELECT salary FROM staff'
CREATE FUNCTION get_row_salary(staff) RETURNS int IMMUTABLE LANGUAGE sql AS 'SELECT $1.salary'
CREATE SEQUENCE counter
GRANT SELECT (missing) ON staff TO column_clerk
GRANT DELETE (id) ON staff TO column_clerk
GRANT SELECT (id) ON staff TO missing
GRANT SELECT (last_value) ON SEQUENCE counter TO column_clerk
GRANT USAGE (id) ON SCHEMA column_privileges TO column_clerk
ALTER DEFAULT PRIVILEGES GRANT SELECT (id) ON TABLES TO column_clerk
GRANT SELECT (ctid) ON staff TO column_clerk -- expect 0A000
GRANT SELECT (id) ON staff TO column_group
GRANT SELECT (name) ON staff TO column_clerk
SET ROLE column_clerk
SELECT id, name FROM staff
SELECT salary FROM staff
SELECT * FROM staff
TABLE staff
SELECT count(*) FROM staff
SELECT FROM staff
SELECT staff FROM staff
SELECT count(staff.*) FROM staff
SELECT to_jsonb(staff) FROM staff
SELECT (staff).salary FROM staff
SELECT ROW(staff.*) FROM staff
SELECT staff IS NULL FROM staff
SELECT ctid FROM staff
SELECT id FROM staff WHERE ctid IS NOT NULL
SELECT tableoid FROM staff
SELECT third FROM staff AS s (first, second, third)
SELECT second FROM staff AS s (first, second, third)
SELECT id FROM staff WHERE salary > 10
SELECT id FROM staff WHERE id = 1
SELECT id FROM staff WHERE salary = 10
SELECT id FROM staff WHERE salary IN (10, 20)
SELECT id FROM staff WHERE (id, salary) IN ((1, 10), (2, 20), (3, 30))
SELECT id FROM staff WHERE salary + 1 = 11
SELECT id FROM staff ORDER BY salary
SELECT id FROM staff ORDER BY name
SELECT DISTINCT ON (salary) id FROM staff
SELECT max(salary) FROM staff
SELECT max(id) FROM staff
SELECT count(*) FILTER (WHERE salary > 10) FROM staff
SELECT array_agg(id ORDER BY salary) FROM staff
SELECT count(*) FROM staff GROUP BY salary
SELECT count(*) FROM staff GROUP BY ROLLUP (salary)
SELECT salary FROM staff GROUP BY id
SELECT name FROM staff GROUP BY id
SELECT staff FROM staff GROUP BY id
SELECT (SELECT salary) FROM staff GROUP BY id
SELECT id FROM staff GROUP BY id HAVING salary > 10
SELECT rank() OVER (ORDER BY salary) FROM staff
SELECT count(*) OVER (PARTITION BY salary) FROM staff
SELECT id FROM (SELECT id, salary FROM staff) s
SELECT id FROM (SELECT id, name FROM staff) s
SELECT (SELECT (SELECT salary)) FROM staff
SELECT (SELECT max(salary)) FROM staff
SELECT x FROM staff, LATERAL (SELECT salary) s (x)
SELECT x FROM staff, generate_series(1, salary) x
SELECT generate_series(1, salary) FROM staff
SELECT 10 IN (SELECT salary FROM staff)
SELECT EXISTS (SELECT FROM staff WHERE salary = 10)
WITH s AS (SELECT salary FROM staff) TABLE s
WITH s AS MATERIALIZED (SELECT salary FROM staff) TABLE s
WITH RECURSIVE s AS (SELECT 0 AS n UNION SELECT salary FROM s, staff) TABLE s
SELECT id FROM staff UNION SELECT salary FROM staff
SELECT a.id FROM staff a JOIN staff b USING (id)
SELECT a.id FROM staff a JOIN staff b USING (salary)
SELECT 1 FROM staff NATURAL JOIN (SELECT 10 AS salary) s
SELECT 1 FROM staff NATURAL JOIN (SELECT 1 AS id) s
SELECT j FROM (staff JOIN (SELECT 1 AS id) s USING (id)) j
SELECT j.salary FROM (staff JOIN (SELECT 1 AS id) s USING (id)) j
SELECT j.name FROM (staff JOIN (SELECT 1 AS id) s USING (id)) j
SELECT salary FROM (SELECT 1 AS id) s LEFT JOIN staff USING (id)
SELECT staff FROM (SELECT 1 AS id) s FULL JOIN staff USING (id)
SELECT name FROM (SELECT 1 AS id) s FULL JOIN staff USING (id)
SELECT id FROM staff FOR UPDATE
SELECT get_salary(1)
SELECT get_name(1)
SELECT * FROM list_salaries()
SELECT get_row_salary(staff) FROM staff
CREATE TABLE copied AS SELECT salary FROM staff
CREATE TABLE copied (LIKE staff)
EXPLAIN SELECT salary FROM staff
COPY staff TO STDOUT
COPY staff (salary) TO STDOUT
COPY staff (salary) FROM STDIN
COPY staff FROM STDIN
GRANT SELECT (id) ON staff TO column_author
RESET ROLE
-- Writes.
GRANT INSERT (id, name), UPDATE (name, tags), DELETE ON staff TO column_clerk
SET ROLE column_clerk
SELECT id FROM staff FOR UPDATE
INSERT INTO staff VALUES (3, 'c') RETURNING id
INSERT INTO staff SELECT 4, 'd'
INSERT INTO staff DEFAULT VALUES
INSERT INTO staff VALUES (5, 'e', 1)
INSERT INTO staff VALUES (5, 'e', DEFAULT)
INSERT INTO staff (salary, id) SELECT 1, 5
INSERT INTO staff VALUES (5) RETURNING salary
INSERT INTO staff VALUES (5) RETURNING staff
INSERT INTO staff VALUES (1, 'f') ON CONFLICT (id) DO UPDATE SET name = excluded.name
INSERT INTO staff VALUES (1, 'f') ON CONFLICT (id) DO UPDATE SET name = excluded.salary
INSERT INTO staff VALUES (1, 'f') ON CONFLICT (id) DO UPDATE SET name = staff.salary
INSERT INTO staff VALUES (1, 'f') ON CONFLICT (id) DO UPDATE SET name = 'g' WHERE staff.salary > 1
INSERT INTO staff VALUES (1, 'f') ON CONFLICT (id) DO UPDATE SET salary = 1
INSERT INTO staff VALUES (1, 'f') ON CONFLICT ON CONSTRAINT staff_pkey DO NOTHING
UPDATE staff SET name = name || id WHERE id = 1
UPDATE staff SET tags[1] = 1
UPDATE staff SET tags = tags
UPDATE staff SET name = salary
UPDATE staff SET salary = DEFAULT
UPDATE staff SET (name, salary) = (SELECT 'h', 1)
UPDATE staff SET (name) = (SELECT salary)
UPDATE staff SET name = 'h' WHERE salary = 10
UPDATE staff SET name = 'h' RETURNING *
UPDATE staff SET name = other.salary FROM staff other
DELETE FROM staff WHERE salary = 10
DELETE FROM staff WHERE id = 4 RETURNING salary
DELETE FROM staff WHERE id = 4 RETURNING name
WITH changed AS (UPDATE staff SET name = 'i' RETURNING salary) SELECT 1
MERGE INTO staff USING (VALUES (3), (6)) s (n) ON id = n WHEN MATCHED THEN UPDATE SET name = 'j'
  WHEN NOT MATCHED THEN INSERT VALUES (n)
MERGE INTO staff USING (VALUES (3)) s (n) ON salary = n WHEN MATCHED THEN DO NOTHING
MERGE INTO staff USING (VALUES (3)) s (n) ON id = n WHEN MATCHED AND salary > 0 THEN DELETE
MERGE INTO staff USING (VALUES (3)) s (n) ON id = n WHEN MATCHED THEN UPDATE SET salary = 1
MERGE INTO staff USING (VALUES (7)) s (n) ON id = n WHEN NOT MATCHED THEN INSERT (id, salary) VALUES (n, 1)
CREATE TABLE badges (id int REFERENCES staff)
RESET ROLE
GRANT REFERENCES (name) ON staff TO column_clerk
SET ROLE column_clerk
CREATE TABLE badges (id int REFERENCES staff)
RESET ROLE
GRANT REFERENCES (id) ON staff TO column_clerk
SET ROLE column_clerk
CREATE TABLE badges (id int REFERENCES staff)
INSERT INTO badges VALUES (1)
DROP TABLE badges
-- System tables.
SELECT attname, p, has_column_privilege(attrelid, attnum, p), has_column_privilege('column_group', attrelid, attname, p)
  FROM pg_attribute, unnest('{select,insert,update,references}'::text[]) p
  WHERE attrelid = 'staff'::regclass AND attnum > 1
SELECT has_table_privilege('staff', 'select'), has_any_column_privilege('staff', 'select'),
  has_any_column_privilege('column_group', 'staff', 'update')
SELECT attname, replace(attacl::text, session_user, '') FROM pg_attribute WHERE attrelid = 'staff'::regclass AND attnum > -2
SELECT grantee, column_name, privilege_type FROM information_schema.column_privileges WHERE table_schema = current_schema
SELECT objsubid, refobjid::regrole FROM pg_shdepend WHERE objid = 'staff'::regclass AND objsubid > 0
SET ROLE column_group
SELECT table_name FROM information_schema.tables WHERE table_schema = current_schema
SELECT column_name FROM information_schema.columns WHERE table_schema = current_schema
RESET ROLE
-- Views need the columns of their own level and, for their owners, those of the table.
GRANT SELECT (id, name), UPDATE (name), INSERT (id) ON staff TO column_author
SET ROLE column_author
CREATE VIEW names AS SELECT name, id, upper(name) AS upper_name FROM staff
CREATE VIEW salaries AS SELECT id, salary FROM staff
CREATE VIEW outer_names AS SELECT id AS key, name AS value FROM names
CREATE VIEW invoked WITH (security_invoker) AS SELECT id, name FROM staff
GRANT ALL (name, id) ON names TO column_group
GRANT ALL ON salaries, invoked TO column_group
GRANT SELECT (key), UPDATE (key, value), INSERT (key, value) ON outer_names TO column_group
CREATE OR REPLACE VIEW names AS SELECT name, id, upper(name) AS upper_name, 1 AS added FROM staff
SET ROLE column_group
SELECT name, id FROM names
SELECT upper_name FROM names
SELECT id FROM names WHERE upper_name = 'B'
SELECT added FROM names
SELECT names FROM names
SELECT id FROM salaries
SELECT id FROM invoked
SELECT value FROM outer_names
UPDATE names SET name = 'k' WHERE id = 2 RETURNING name
UPDATE names SET name = 'k' WHERE id = 2 RETURNING upper_name
UPDATE names SET id = 9 WHERE id = 2
UPDATE outer_names SET value = 'l' WHERE key = 2
UPDATE outer_names SET value = value WHERE key = 2
UPDATE outer_names SET key = 9 WHERE key = 2
UPDATE invoked SET name = 'm'
INSERT INTO outer_names VALUES (8)
INSERT INTO outer_names VALUES (9, 'n')
SET ROLE column_clerk
SELECT id FROM invoked
UPDATE invoked SET name = 'm' WHERE id = 2
UPDATE invoked SET id = 9 WHERE id = 2
RESET ROLE
DROP VIEW outer_names, names, salaries, invoked
DROP FUNCTION get_name, get_salary
-- A policy reads its own table without privileges.
ALTER TABLE staff ENABLE ROW LEVEL SECURITY
CREATE POLICY paid ON staff USING (salary > 10)
SET ROLE column_clerk
SELECT id FROM staff
SELECT salary FROM staff
UPDATE staff SET name = 'o' RETURNING id
RESET ROLE
DROP POLICY paid ON staff
ALTER TABLE staff DISABLE ROW LEVEL SECURITY
-- Grants follow their columns, and cached plans follow the grants.
ALTER TABLE staff RENAME name TO title
ALTER TABLE staff RENAME salary TO name
ALTER TABLE staff ALTER id TYPE numeric
ALTER TABLE staff DROP tags, ADD tags int[]
CREATE TABLE similar_staff (LIKE staff INCLUDING ALL)
SELECT attrelid::regclass, attname, replace(attacl::text, session_user, '') FROM pg_attribute
  WHERE attrelid IN ('staff'::regclass, 'similar_staff'::regclass) AND attacl IS NOT NULL AND NOT attisdropped
PREPARE get_title AS SELECT title FROM staff WHERE id = 1
SET ROLE column_clerk
SELECT name FROM staff
EXECUTE get_title
SET ROLE column_group
EXECUTE get_title
RESET ROLE
REVOKE SELECT (title) ON staff FROM column_clerk
SET ROLE column_clerk
EXECUTE get_title
RESET ROLE
GRANT SELECT (title) ON staff TO PUBLIC
REVOKE SELECT ON staff FROM column_group
SET ROLE column_clerk
EXECUTE get_title
SELECT title FROM staff
INSERT INTO staff VALUES (1) ON CONFLICT (id) DO NOTHING
INSERT INTO staff VALUES (1) ON CONFLICT ON CONSTRAINT staff_pkey DO NOTHING
INSERT INTO staff VALUES (1) ON CONFLICT DO NOTHING
RESET ROLE
REVOKE ALL ON SCHEMA column_privileges FROM column_author
DROP ROLE column_author
REVOKE ALL ON staff FROM column_author
DROP ROLE column_author
TABLE staff
-- Only the named table of a partition tree counts. Its identity sequence needs no privilege.
CREATE TABLE scans (id int GENERATED ALWAYS AS IDENTITY, depot int, secret int) PARTITION BY LIST (depot)
GRANT SELECT (id, depot), INSERT (depot), UPDATE (depot) ON scans TO column_clerk
CREATE TABLE first_scans PARTITION OF scans FOR VALUES IN (1)
CREATE TABLE other_scans (secret int, depot int, id int NOT NULL)
ALTER TABLE scans ATTACH PARTITION other_scans DEFAULT
SET ROLE column_clerk
INSERT INTO scans (depot) VALUES (1), (2) RETURNING id
UPDATE scans SET depot = 3 WHERE id = 1
SELECT id, depot FROM scans
SELECT secret FROM scans
SELECT id FROM first_scans
SELECT id FROM other_scans
RESET ROLE
CREATE MATERIALIZED VIEW stored AS SELECT id, secret FROM scans
GRANT SELECT (id) ON stored TO column_clerk
REFRESH MATERIALIZED VIEW stored
TRUNCATE scans
ALTER TABLE scans ADD PRIMARY KEY (id, depot)
SET ROLE column_clerk
SELECT id FROM stored
SELECT secret FROM stored
SELECT id FROM scans
SELECT secret FROM scans
RESET ROLE
-- The new owner's grants become implicit, and the others' grantor changes.
GRANT SELECT (secret) ON scans TO column_group
ALTER TABLE scans OWNER TO column_group
SELECT attname, attacl FROM pg_attribute WHERE attrelid = 'scans'::regclass AND attname = 'depot'
-- A write through views needs SELECT below them only if the statement reads a column.
CREATE TABLE notes (id int PRIMARY KEY, secret int, marks int[])
INSERT INTO notes VALUES (1, 1)
CREATE VIEW invoked WITH (security_invoker) AS SELECT * FROM notes WHERE secret > 0
CREATE VIEW owned AS TABLE invoked
ALTER VIEW owned OWNER TO column_clerk
GRANT ALL ON invoked TO column_clerk
GRANT INSERT (id), UPDATE (marks), DELETE ON notes TO column_clerk
SET ROLE column_clerk
INSERT INTO invoked VALUES (2)
INSERT INTO owned VALUES (2) ON CONFLICT DO NOTHING
INSERT INTO owned VALUES (2) ON CONFLICT (id) DO NOTHING
INSERT INTO owned VALUES (2) ON CONFLICT ON CONSTRAINT notes_pkey DO NOTHING -- expect 42501
INSERT INTO owned VALUES (3) RETURNING secret
UPDATE owned SET marks = '{}' RETURNING 1
UPDATE owned SET marks[1] = 1
UPDATE owned SET marks[secret] = 1
UPDATE owned SET marks[1] = secret
UPDATE owned SET (marks) = (SELECT ARRAY[secret])
UPDATE invoked SET marks = '{}' WHERE EXISTS (SELECT WHERE secret = 1)
UPDATE invoked SET marks = '{}' RETURNING invoked
DELETE FROM owned USING (SELECT 1 AS n) s WHERE n = secret
DELETE FROM owned RETURNING *
DELETE FROM owned
RESET ROLE
-- A subscript that reads the row makes the policies of SELECT apply.
GRANT ALL ON notes TO column_clerk
ALTER TABLE notes ENABLE ROW LEVEL SECURITY
CREATE POLICY updated ON notes FOR UPDATE USING (true)
SET ROLE column_clerk
UPDATE notes SET marks[1] = 1
UPDATE notes SET marks[id] = 1
RESET ROLE
