-- One statement per line, for input forms and functions that the generator does not produce.
SELECT 'int4'::regtype, 'character varying(3)'::regtype, 'int[]'::regtype::oid, 1184::regtype
SELECT 'timestamp(3) with time zone'::regtype, '"char"'::regtype, to_regtype('missing')
SELECT format_type(1043, 24), format_type(1700, 655366), format_type(1042, -1), format_type(1042, NULL)
SELECT format_type(1184, 3), format_type(1186, 458751), format_type(1015, 7), format_type(0, NULL)
SELECT '1 2 3'::int2vector, ('1 2'::int2vector)[0], '1 2'::int2vector::int2[], 2 = ANY('1 2'::int2vector)
SELECT '-1'::oid, 'a'::"char" || 'b'::text, 65::"char", 'r'::"char" IN ('r', 'v'), 1::oid = 1
SELECT 1e23::float8, 5e-324::float8, 1e15::float8, 123456789012345678::float8, 33554450::float4
SELECT '1e400'::float8
SELECT '1e-400'::float8
SELECT ' +inf '::float8, '-Infinity'::float4, 'nan'::float8, '.5'::float8, '5.'::float8
SELECT '{A0EEBC99-9C0B-4EF8-BB6D-6BB9BD380A11}'::uuid, 'a0ee-bc99-9c0b-4ef8-bb6d-6bb9-bd38-0a11'::uuid
SELECT 'Tue Jan 08 04:05:06 1999 PST'::timestamptz, '1999-Jan-08'::date, 'Jan-08-1999'::date, '990108'::date
SELECT '19990108T040506Z'::timestamptz, '1999-01-08 040506'::timestamp, '040506'::time, 'allballs'::time
SELECT '2024-01-02T03:04:05.678+00:00'::timestamptz, '2024-01-02 03:04:05 +1'::timestamptz
SELECT '2024-01-02 03:04:05 UTC'::timestamptz, '2024-01-02 03:04:05 UTC+3'::timestamptz
SELECT '1800-01-01'::timestamp AT TIME ZONE 'America/New_York', '2024-06-30 23:59:60'::timestamp
SELECT '4714-11-24 BC'::date, '5874897-12-31'::date, '294276-12-31 23:59:59.999999'::timestamp
SELECT '294277-01-01'::timestamp
SELECT '2023-02-29'::date
SELECT '2024-13-01'::date
SELECT '0000-01-01'::date
SELECT '2024-01'::date
SELECT ''::date
SELECT 'not a date'::timestamp
SELECT '2024-01-01 25:00'::timestamp
SELECT '2024-01-01 10:00+16'::timestamptz
SELECT '2024-01-01 10:00 Mars/Olympus'::timestamptz
SELECT INTERVAL '1' DAY, INTERVAL '1 2' DAY TO HOUR, INTERVAL '1:2' MINUTE TO SECOND, INTERVAL '1.55' SECOND(1)
SELECT '1h30m'::interval, '1 day, 2 hours'::interval, '-1 days +02:00'::interval, '1.5 months'::interval
SELECT '1 day 1 day'::interval
SELECT '1 fortnight'::interval
SELECT ''::interval
SELECT '9999999999 days'::interval
SELECT timestamptz '2024-01-01 00:00Z' AT TIME ZONE INTERVAL '-8 hours'
SELECT date_trunc('day', timestamptz '2024-03-10 12:00Z', 'America/New_York')
SELECT generate_series(timestamp '2024-01-31', '2024-05-01', '1 month')
SELECT generate_series(date '2024-01-03', date '2024-01-01', '-1 day')
SELECT generate_series(2147483646, 2147483647), generate_series(9223372036854775806, 9223372036854775807)
SELECT date(timestamp '2024-01-02 03:04'), int4(1.5), text(1), float8(2), date('2024-01-02')
SELECT '"\ud83d\ude00"'::jsonb, '1e400'::json, '-0'::jsonb, '1E+2'::jsonb, ' [ 1 ] '::json -> 0
SELECT '"\u0000"'::jsonb
SELECT '"\ud83d"'::jsonb
SELECT '[1,]'::jsonb
SELECT '01'::json
SELECT json_object_agg(k, v), jsonb_object_agg(k, v), json_agg(t) FROM (VALUES ('a', 1), ('a', NULL)) t(k, v)
SELECT json_object_agg(NULL::text, 1)
SELECT * FROM jsonb_each_text('{"a": null, "b": "x", "c": [1]}')
SELECT array_fill(7, ARRAY[3]), array_to_json(ARRAY[1, 2], true), row_to_json(ROW(1, 'a'), true)
SELECT substring('foobar' SIMILAR 'f#"o_b#"%' ESCAPE '#'), substring('foobar' FROM '#"o_b#"%' FOR '#')
SELECT substring('foobar' SIMILAR '%#"o_b#"%' ESCAPE '#') -- refused
SELECT regexp_replace('a1b22', '\d+?', '#', 'g'), regexp_match('abcd', '(a|ab)(c|bcd)?')
SELECT regexp_replace('one two', '\m', '<', 'g'), regexp_replace('one two', '\M', '>', 'g') -- refused
SELECT regexp_replace('one two', '\mt\w+\M', 'x'), 'É' ~* 'é', 'a]' ~ '[]a]+', 'a-' ~ '^[a-]+$', 'AB' ~ '(?i)ab'
SELECT 'É' ~* '[é]' -- refused
SELECT regexp_replace('aaa', 'a', 'b', 2, 2), regexp_split_to_array('abc', ''), E'\x0b' ~ '\s'
SELECT 'a' ~ 'a{300}'
SELECT 'a' ~ '*a'
SELECT 'a' ~ '^*a'
SELECT quote_ident('select'), quote_ident('name'), quote_ident('int'), format('%*s|%2$I', 4, 'a B')
SELECT to_char(1234.5, 'FM999,999.00'), to_char(-0.1, '99.99'), to_char(0, 'FM9.9'), to_char(12, '000%')
SELECT to_char(interval '-90 minutes', 'HH24:MI'), to_char(date '2024-01-02', 'FMDay, FMDDth "of" FMMonth')
SELECT to_timestamp('2024-01-02T03:04:05 -08', 'YYYY-MM-DD"T"HH24:MI:SS TZH'), to_date('2024 60', 'YYYY DDD')
SELECT to_date('2024-02-30', 'YYYY-MM-DD')
SELECT corr(x, y), covar_samp(x, y), covar_pop(x, y), regr_slope(x, y), regr_intercept(x, y) FROM (VALUES (1, 2.1), (2, 4.3), (7, 9.9)) t(x, y)
SELECT bit_and(x), bit_or(x), bit_xor(x), every(x > 0), variance(x), stddev_pop(x) FROM generate_series(3, 9) x
SELECT 2 ^ 0.5, 2.0 ^ -3, 10::numeric ^ 30, 1.000001 ^ 1000000, exp(100.0), ln(1e-20), log(2, 1024.0), sqrt(1e40)
SELECT convert_from('\xc3a9', 'UTF8'), convert_to('é', 'utf-8'), encode(repeat('a', 57)::bytea, 'base64')
SELECT pg_size_pretty(10239::int8), pg_size_pretty(10240::int8), pg_size_pretty(20971008::numeric)
SELECT sum('1')
SELECT '1' + '2'
SELECT length(1)
SELECT cardinality('{}')
SELECT ARRAY['{}'::json] = ARRAY['{}'::json]
SELECT '2024-02-29T19:25:30'::time
SELECT '2024-02-29 19:25:30'::time, '(2024-02-29)'::date, '"2024-02-29 10:00"'::timestamp
SELECT '[9:0]={1}'::int4[]
SELECT '2000-12-15'::interval
SELECT '2000-12-15T23:54:27'::interval
SELECT '2000-12-15 23:54:27'::interval
SELECT '2000-11-15'::interval
SELECT '2023-12-01 01:30:44-08:00'::interval
SELECT '1999.008'::date, '2024-366 10:00'::timestamp, '2024/8/28 18:31:37'::time
SELECT 'P2W'::time -- refused
SELECT 'June 1, 1997'::time
SELECT 'c74e925a5d94'::time
