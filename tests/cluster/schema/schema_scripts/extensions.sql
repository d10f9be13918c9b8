CREATE EXTENSION IF NOT EXISTS "uuid-ossp" WITH SCHEMA extensions
COMMENT ON EXTENSION "uuid-ossp" IS 'UUID generation'
CREATE EXTENSION postgis -- expect 0A000
SELECT uuid_nil(), uuid_ns_oid(), uuid_ns_x500(), uuid_generate_v3(uuid_ns_dns(), 'é'),
  extensions.uuid_generate_v5(uuid_ns_url(), repeat('parcel', 40))
SELECT substr(uuid_generate_v1()::text, 15, 2), substr(uuid_generate_v4()::text, 15, 1)
SELECT count(DISTINCT uuid_generate_v1mc()) FROM generate_series(1, 1000)
SELECT typinput, typinput::oid::regprocedure FROM pg_type
  WHERE typname = '_int4' AND typinput = 'array_in(cstring,oid,integer)'::regprocedure
DROP EXTENSION "uuid-ossp"
CREATE TYPE color AS ENUM ('red')
CREATE TABLE labels (a color DEFAULT 'red', b char(3) DEFAULT 'x''y', c varchar(3)[] DEFAULT '{}')
SELECT pg_get_expr(adbin, adrelid) FROM pg_attrdef WHERE adrelid = 'labels'::regclass
