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
SELECT substring('foobar' SIMILAR '%#"o_b#"%' ESCAPE '#')
SELECT regexp_replace('a1b22', '\d+?', '#', 'g'), regexp_match('abcd', '(a|ab)(c|bcd)?')
SELECT regexp_replace('one two', '\m', '<', 'g'), regexp_replace('one two', '\M', '>', 'g')
SELECT regexp_replace('one two', '\mt\w+\M', 'x'), 'É' ~* 'é', 'a]' ~ '[]a]+', 'a-' ~ '^[a-]+$', 'AB' ~ '(?i)ab'
SELECT 'É' ~* '[é]', U&'\212A' ~* 'k', 'aéb' ~ '\Y'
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
SELECT regexp_match('ab', '(a|ab)(b?)'), regexp_match('aaa', '(a*)+'), regexp_match('aaa', '(a*)*')
SELECT regexp_match('abc01234xyz', '(.*?)(\d+)(.*)'), regexp_match('abc01234xyz', '(?:(.*?)(\d+)(.*)){1,1}')
SELECT regexp_match('weeknights', '(week|wee)(night|knights)'), regexp_match('ab', '(?:(a)|(b))*')
SELECT 'aa' ~ '(a)\1' -- refused
SELECT regexp_replace('1234567', '(?<=\d)(?=(\d{3})+$)', ',', 'g'), 'a1' ~ '^(?=.*\d)(?!.*\s).{2,}$'
CREATE TABLE rolled (id int PRIMARY KEY, a int, b int)
INSERT INTO rolled VALUES (1, 1, 1), (2, 1, 2), (3, 2, 2), (4, NULL, 3)
SELECT a x, a y, count(*) FROM rolled GROUP BY x, ROLLUP (y) -- refused
SELECT a x, a y, count(*) FROM rolled GROUP BY y, ROLLUP (x) -- refused
SELECT a + 1, a + 1, sum(a) FROM rolled GROUP BY CUBE (1, 2) -- refused
SELECT a x, a y, a + 1, b FROM rolled GROUP BY x, y, ROLLUP (b) ORDER BY 1, 2, 3, 4
SELECT x, y, count(*), GROUPING(x, y) FROM (SELECT a x, a y FROM rolled) s GROUP BY x, ROLLUP (y) ORDER BY 1, 2, 3, 4
SELECT x, y FROM (SELECT a x, a y FROM rolled) s GROUP BY ROLLUP (x)
SELECT x, y FROM (SELECT a x, a y FROM rolled) s GROUP BY x
SELECT x, y, count(*) FROM (SELECT 1 x, 1 y FROM rolled) s GROUP BY x, ROLLUP (y) ORDER BY 1, 2, 3
SELECT x, x + 1, y || 'z' FROM (SELECT 1 x, 'a' y FROM rolled) s GROUP BY CUBE (x, y) ORDER BY 1, 2, 3
SELECT r::text FROM (WITH s AS (SELECT a x, a y FROM rolled) SELECT x, y FROM s GROUP BY CUBE (x, y)) r ORDER BY 1
SELECT 1, 1, count(*) FROM rolled GROUP BY ROLLUP (1) ORDER BY 1, 2
SELECT a, a, count(*) FROM rolled GROUP BY ROLLUP (2) ORDER BY 1, 2, 3
SELECT a, count(*) FROM rolled WHERE a = 1 GROUP BY ROLLUP (a) ORDER BY 1, 2
SELECT a, b, count(*) FROM rolled WHERE a = b GROUP BY ROLLUP (a, b) ORDER BY 1, 2, 3
SELECT l.a, r.a, count(*) FROM rolled l JOIN rolled r ON l.a = r.a GROUP BY ROLLUP (l.a, r.a) ORDER BY 1, 2, 3
SELECT t::text FROM (SELECT a, r.a, count(*) FROM rolled l JOIN rolled r USING (a) GROUP BY r.a, ROLLUP (a)) t(x, y, z) ORDER BY 1
SELECT a, l.a, count(*) FROM rolled l JOIN rolled r USING (a) GROUP BY l.a, ROLLUP (a) ORDER BY 1, 2, 3
SELECT * FROM (SELECT id, count(*) FROM rolled GROUP BY ROLLUP (id)) s WHERE id IS NULL
SELECT l.a, s.c FROM rolled l, LATERAL (SELECT l.a c) s GROUP BY CUBE (l.a, s.c) ORDER BY 1, 2
SELECT r::text FROM (SELECT s.c, s.d FROM rolled l LEFT JOIN (SELECT id, a c, a d FROM rolled) s ON s.id = l.id + 1 GROUP BY CUBE (c, d)) r ORDER BY 1
SELECT id, a FROM rolled GROUP BY id, ROLLUP (a) ORDER BY 1, 2
SELECT 1 / 0 FROM rolled WHERE false
SELECT id FROM rolled WHERE id < 0 AND a = 1 / 0
SELECT CASE WHEN id < 0 THEN 1 / 0 END FROM rolled
SELECT CASE WHEN false THEN 1 / 0 ELSE id END, coalesce(a, 1, 1 / 0) FROM rolled ORDER BY id
SELECT CASE WHEN id > 0 AND false THEN 1 / 0 END, CASE 0 WHEN 0 THEN id ELSE 1 / 0 END FROM rolled ORDER BY id
SELECT CASE WHEN id + NULL > 0 THEN 1 / 0 END FROM rolled WHERE true OR a = 1 / 0
SELECT id FROM (SELECT id, 1 / 0 FROM rolled) s WHERE EXISTS (SELECT 1 / 0) ORDER BY id
UPDATE rolled SET a = 3000000000 WHERE id < 0
PREPARE divide (int) AS SELECT id FROM rolled WHERE $1 <> 0 AND a < 100 / $1 ORDER BY id
EXECUTE divide (0)
PREPARE assign (bigint) AS UPDATE rolled SET a = $1 WHERE id < 0
EXECUTE assign (3000000000)
PREPARE zoned AS SELECT '2024-01-01 00:00'::timestamptz
SET TIME ZONE 'Asia/Tokyo'
SELECT '2024-01-01 00:00'::timestamptz
DROP TABLE rolled
EXECUTE zoned
RESET TIME ZONE
SELECT setseed(0.25), random(), random(), setseed(-1), random()
SELECT '{"a": [1], "b": [2, 3]}'::json #> '{b,-1}', '{"a": {"b": 1}, "a": {}}'::json #> '{a,b}', '[[1], [2, 3]]'::jsonb #> '{1,-1}'
SELECT ('a'::name || 1)::varchar(9)::int FROM generate_series(1, 0)
SELECT k, j -> k, j ? k FROM (VALUES ('{"": 0, "a": {"k": 1, "b": "}"}, "k": 2, "x\"k": 3}'::jsonb), ('{"a": "x ", "b ": ": ", "cc\"k": [", ", "k"]}'), ('{"a": "{", "k": [{"b": 1}]}')) d(j), unnest(ARRAY['', 'k', 'b', ', ', ': ', 'x"k']) k ORDER BY j::text, k
SELECT '2024-10-29T06:09:20 Europe/Berlin'::time
SELECT width_bucket('{}'::json, '{1}'::json[])
SELECT '2012-01-01 10:00 MSK'::timestamptz -- refused
SELECT 'J2451187'::date -- refused
SELECT x ~ '^(?:[a-z]{1,9}\.){0,125}[a-z]{2,63}$' FROM unnest(ARRAY['ab.cd', 'abcdefghij.cd']) x
SELECT regr_r2(x, y), regr_avgx(x, y), regr_avgy(x, y), regr_sxx(x, y), regr_syy(x, y), regr_sxy(x, y) FROM (VALUES (1, 2.1), (2, 4.3), (7, 9.9)) t(x, y)
SELECT '{"a": "\u0000", "b": 1}'::json ->> 'b'
SELECT json_object_keys('{"a": "\u0000"}')
SELECT '{"a": "\\u0000", "b": 1}'::json ->> 'b', json_array_length('["\u0000"]'), json_array_elements('["\u0000"]')
SELECT '%' SIMILAR TO '[[:alpha:]%]', '.' SIMILAR TO '[[:alpha:]_]', '.' SIMILAR TO '[^]%]', '%' SIMILAR TO '[]%]'
SELECT 2 + 3, count(*) FROM generate_series(1, 2) GROUP BY ROLLUP (1 + 4)
SELECT CASE WHEN ROW(x, 1) IS NULL THEN 1 / 0 END, CASE WHEN x < 0 THEN 'x'::text::interval END FROM generate_series(1, 2) x
SELECT '959851099547959829612851032264954464.8435619989882'::time
SELECT '1 u00e9'::time
SELECT '1.8.1999 10:00'::time, '0405'::time, '4:05 pm'::time
SELECT 'a_c'::time
SELECT '-244.4'::date
SELECT '9723a1c401d87ae3344428eb862008a6'::time
SELECT '9723'::time
SELECT (repeat('a', 62) || ' b')::bpchar::name, (repeat('a', 62) || ' b')::name
SELECT '1 1.0'::date
SELECT regexp_match('bbbbaabba', '(?:(a+?.*)?(?:.{0} ??b)(?:\Z.|\s+|\D+é{2}?a)*|(a\s{1}?){0})*b?é*', 'p')
SELECT regexp_match('baabb', '(?:(a+?.*)?b)*'), regexp_match('abababc', '(?:(a|b|ab){0,3}c?)*')
SELECT 'PT1.5H'::time
SELECT 'PT1.5H'::timestamptz
SELECT '2020-01-02 03:04 UTC.'::timestamptz
SELECT '{"0"}'::interval
SELECT '[1 day; 2 hours]'::interval
SELECT '{1,2}'::interval
SELECT '1/2'::interval
SELECT '{"0",2147483646}'::timestamptz
SELECT 'P20240102'::interval, 'PT040506'::interval, 'P00010203T040506'::interval, 'P1e2D'::interval
SELECT 'P1Y1Y'::interval, 'PT'::interval, '1:00 1.5 days'::interval, '1 2 hours'::interval
SELECT '1 ago'::interval
SELECT 'P1d'::interval
SELECT '04:05 Europe/Berlin'::time
SELECT '04:05 Etc/GMT+3'::time, '2024-01-02 04:05 Europe/Berlin'::time, '99.008 BC'::date
SELECT '2024-01-02 040506-08'::timestamptz, '2024-01-02 2599'::timestamp, '240102 0405'::timestamp
SELECT '04:05 2024-01-02'::timestamp
SELECT 'PM:9:81432'::interval
SELECT 'cest 2005-02-15'::date
SELECT '2 millenniums'::interval, '2002-03-29 epoch t0405'::timestamp
SELECT to_timestamp('2024 -05', 'YYYY TZH'), to_timestamp('2024  -05', 'YYYY  TZH'), to_date('2024 1 60', 'YYYY MM DDD')
SELECT to_date('2024-01-02 2025', 'YYYY-MM-DD YYYY')
SELECT to_char('-14 months -3 days'::interval, 'DDD WW W Q RM CC Y,YYY'), to_char('04:05'::time, 'TMSS Q FM"x"')
SELECT decode('QQ==QQ==', 'base64'), date_part('timezone_m', now())
SELECT '0x10'::float8 -- refused
SELECT count(*) OVER (ORDER BY x RANGE '1 day 1 hour' PRECEDING) FROM (VALUES ('01:00'::time), ('01:30'), ('09:00')) v(x)
SELECT count(*) OVER (ORDER BY x RANGE -1 PRECEDING) FROM (VALUES (NULL::int)) v(x)
SELECT percentile_cont(0.25) WITHIN GROUP (ORDER BY x) FROM (VALUES ('1 mon'::interval), ('2 hours')) v(x)
SELECT '9131278616/at'::timestamptz
SELECT to_char('-12 hours'::interval, 'HH'), to_char('-13 hours'::interval, 'HH12')
SELECT percentile_cont(1.5) WITHIN GROUP (ORDER BY x) FROM (VALUES (NULL::float8)) v(x)
SELECT percentile_disc(-1) WITHIN GROUP (ORDER BY x) FROM generate_series(1, 0) x
SELECT percentile_disc(ARRAY[2.0]) WITHIN GROUP (ORDER BY x) FROM generate_series(1, 0) x
SELECT width_bucket(0.999::float8, 0, 1, 2147483647), width_bucket(0.999, 0, 1, 2147483647)
SELECT count(*) FROM (SELECT DISTINCT k FROM (SELECT floor(random() * 30) k FROM generate_series(1, 3000) GROUP BY floor(random() * 30)) g) d
SELECT bool_and(r >= p) FROM (SELECT r, lag(r) OVER () p FROM (SELECT random() r FROM generate_series(1, 50) ORDER BY random()) s) w
