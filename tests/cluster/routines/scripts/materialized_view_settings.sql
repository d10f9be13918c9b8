CREATE FUNCTION get_tenant() RETURNS text LANGUAGE plpgsql AS $$ BEGIN RETURN current_setting('app.tenant'); END $$;
CREATE FUNCTION get_fixed_tenant() RETURNS text SET app.tenant = 'fixed' LANGUAGE plpgsql
    AS $$ BEGIN PERFORM set_config('app.region', 'west', false); RETURN get_tenant(); END $$;
CREATE FUNCTION list_tenants() RETURNS SETOF text LANGUAGE plpgsql AS $$
BEGIN
  RETURN NEXT get_tenant();
  PERFORM set_config('App.Tenant', 'assigned', true);
  RETURN NEXT get_tenant();
  BEGIN
    PERFORM set_config('app.tenant', 'undone', false);
    PERFORM 1 / 0;
  EXCEPTION WHEN division_by_zero THEN RETURN NEXT get_tenant();
  END;
  RETURN NEXT get_fixed_tenant();
  RETURN NEXT get_tenant() || current_setting('app.region');
END $$;
SET app.tenant = 'caller';
CREATE MATERIALIZED VIEW tenants AS SELECT * FROM list_tenants() WITH ORDINALITY;
SELECT * FROM tenants ORDER BY ordinality;
SHOW app.tenant;
