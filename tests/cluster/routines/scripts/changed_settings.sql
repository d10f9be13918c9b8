CREATE FUNCTION set_tenant(int) RETURNS text LANGUAGE sql
    AS $$ SELECT set_config('app.tenant', $1::text, true) $$;
CREATE FUNCTION get_tenant() RETURNS text STABLE LANGUAGE plpgsql SET search_path = public
    AS $$ BEGIN RETURN current_setting('app.tenant'); END $$;
SELECT set_tenant(id), current_setting('app.tenant'), get_tenant() FROM generate_series(1, 3) id;
SELECT set_config('app.tenant', id::text, true), get_tenant() FROM generate_series(1, 3) id;
SELECT set_tenant(id), id::text = ANY (array_fill(current_setting('app.tenant'), ARRAY[100]))
    FROM generate_series(1, 3) id;
CREATE TABLE event (id int, previous_id text DEFAULT current_setting('app.tenant'));
CREATE FUNCTION record_event() RETURNS trigger LANGUAGE plpgsql
    AS $$ BEGIN PERFORM set_tenant(new.id); RETURN new; END $$;
CREATE TRIGGER record_event BEFORE INSERT ON event FOR EACH ROW EXECUTE FUNCTION record_event();
SET app.tenant = 0;
INSERT INTO event SELECT generate_series(1, 3);
SELECT * FROM event ORDER BY id;
CREATE SCHEMA private;
CREATE DOMAIN private.code AS varchar(5);
CREATE FUNCTION check_code(value text) RETURNS text LANGUAGE plpgsql SECURITY DEFINER
    SET search_path = private, pg_temp AS $$ DECLARE checked code = value; BEGIN RETURN checked; END $$;
CREATE ROLE guest;
SET ROLE guest;
CREATE DOMAIN pg_temp.code AS int;
SELECT check_code('abc');
