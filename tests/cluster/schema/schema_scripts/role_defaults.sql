CREATE ROLE migrator CONNECTION LIMIT 3;
CREATE ROLE reporter;
CREATE ROLE unlimited CONNECTION LIMIT -2;
ALTER ROLE reporter SET statement_timeout = '30s';
ALTER ROLE reporter SET search_path = role_defaults, "Other";
ALTER ROLE reporter SET TimeZone = 'Asia/Tokyo';
ALTER ROLE reporter SET statement_timeout = 'soon';
ALTER ROLE reporter SET no_such_setting = 1;
ALTER ROLE reporter SET server_version = '1';
ALTER ROLE missing SET statement_timeout = 1;
ALTER ROLE reporter IN DATABASE missing SET statement_timeout = 1;
ALTER ROLE ALL SET statement_timeout = 1; -- expect 0A000
ALTER ROLE reporter SET transaction_isolation = 'serializable'; -- expect 0A000
SELECT rolname, rolconnlimit, unnest(rolconfig) FROM pg_roles WHERE rolname = 'reporter';
ALTER ROLE reporter RESET search_path;
ALTER ROLE reporter SET timezone TO DEFAULT;
SELECT setdatabase, setrole::regrole, setconfig FROM pg_db_role_setting;
GRANT ALL ON SCHEMA role_defaults TO migrator, reporter;
SET ROLE reporter;
ALTER ROLE reporter SET application_name = 'report';
ALTER ROLE reporter SET log_min_duration_statement = 1;
ALTER ROLE reporter CONNECTION LIMIT 100;
ALTER ROLE migrator SET application_name = 'report';
ALTER DEFAULT PRIVILEGES FOR ROLE migrator GRANT ALL ON TABLES TO reporter;
RESET ROLE;
ALTER ROLE reporter SET log_min_duration_statement = '5s';
SET ROLE reporter;
ALTER ROLE reporter RESET log_min_duration_statement;
ALTER ROLE CURRENT_USER RESET ALL;
RESET ROLE;
SELECT rolname, rolconnlimit, rolconfig FROM pg_roles WHERE rolname IN ('migrator', 'reporter');
ALTER DEFAULT PRIVILEGES FOR ROLE migrator GRANT SELECT, DELETE ON TABLES TO reporter;
ALTER DEFAULT PRIVILEGES FOR ROLE migrator REVOKE DELETE ON TABLES FROM reporter;
ALTER DEFAULT PRIVILEGES FOR ROLE migrator GRANT USAGE ON SCHEMAS TO PUBLIC;
ALTER DEFAULT PRIVILEGES IN SCHEMA role_defaults GRANT USAGE ON SCHEMAS TO reporter;
ALTER DEFAULT PRIVILEGES GRANT USAGE ON TABLES TO reporter;
ALTER DEFAULT PRIVILEGES GRANT EXECUTE ON FUNCTIONS TO reporter; -- expect 0A000
CREATE SCHEMA archive AUTHORIZATION migrator;
SELECT unnest(nspacl)::text FROM pg_namespace WHERE nspname = 'archive';
SET ROLE migrator;
ALTER DEFAULT PRIVILEGES IN SCHEMA role_defaults GRANT INSERT ON TABLES TO reporter;
ALTER DEFAULT PRIVILEGES IN SCHEMA role_defaults, archive GRANT USAGE ON SEQUENCES TO reporter;
SELECT defaclrole::regrole, defaclnamespace::regnamespace, defaclobjtype, unnest(defaclacl)::text
  FROM pg_default_acl;
CREATE TABLE notes (id serial PRIMARY KEY, copy_id int GENERATED ALWAYS AS IDENTITY);
CREATE VIEW all_notes AS TABLE notes;
CREATE TABLE archive.old_notes AS TABLE notes;
SELECT relname, relacl FROM pg_class WHERE relname ~ 'notes' AND relkind <> 'i';
SET ROLE reporter;
INSERT INTO notes DEFAULT VALUES RETURNING id;
DELETE FROM notes;
INSERT INTO archive.old_notes VALUES (1, 1);
RESET ROLE;
DROP SCHEMA archive CASCADE;
DROP TABLE notes CASCADE;
REVOKE ALL ON SCHEMA role_defaults FROM migrator, reporter;
DROP ROLE reporter;
DROP ROLE migrator;
ALTER DEFAULT PRIVILEGES FOR ROLE migrator REVOKE ALL ON TABLES FROM reporter;
ALTER DEFAULT PRIVILEGES FOR ROLE migrator REVOKE ALL ON SCHEMAS FROM PUBLIC;
ALTER DEFAULT PRIVILEGES FOR ROLE migrator IN SCHEMA role_defaults
  REVOKE ALL ON TABLES FROM reporter;
ALTER DEFAULT PRIVILEGES FOR ROLE migrator IN SCHEMA role_defaults
  REVOKE ALL ON SEQUENCES FROM reporter;
SELECT count(*) FROM pg_default_acl;
DROP ROLE reporter, migrator;
