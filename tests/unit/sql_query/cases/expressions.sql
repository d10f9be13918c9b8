SELECT 1, 2.5, 'a', NULL, true, 3000000000, -(1), 1::text, 'x'::char(3), CASE WHEN true THEN 1 END;
--> ?column?:23 ?column?:1700 ?column?:25 ?column?:25 ?column?:16 ?column?:20 ?column?:23 text:25 bpchar:1042 case:23
--> 1|2.5|a|NULL|t|3000000000|-1|1|x  |1
SELECT true AND NULL, false AND NULL, true OR NULL, false OR NULL, NOT NULL::boolean;
--> ?column?:16 ?column?:16 ?column?:16 ?column?:16 ?column?:16
--> NULL|f|t|NULL|NULL
SELECT x IS TRUE, x IS NOT TRUE, x IS FALSE, x IS NOT FALSE, x IS UNKNOWN, x IS NOT UNKNOWN FROM (VALUES (true), (false), (NULL)) v(x);
--> ?column?:16 ?column?:16 ?column?:16 ?column?:16 ?column?:16 ?column?:16
--> f|t|f|t|t|f
--> f|t|t|f|f|t
--> t|f|f|t|f|t
SELECT x IS DISTINCT FROM 1, x IS NOT DISTINCT FROM NULL, nullif(x, 1), coalesce(x, 0.5), greatest(x, 2, NULL), least(x, 2) FROM (VALUES (1), (3), (NULL)) v(x);
--> ?column?:16 ?column?:16 nullif:23 coalesce:1700 greatest:23 least:23
--> f|f|NULL|1|2|1
--> t|f|3|3|3|2
--> t|t|NULL|0.5|2|2
SELECT CASE x + 1 WHEN 2 THEN 'two' WHEN 4 THEN CASE x * 2 WHEN 6 THEN 'six' END ELSE 'other' END FROM (VALUES (1), (3), (NULL)) v(x);
--> case:25
--> other
--> six
--> two
SELECT CASE WHEN x = 0 THEN 0 ELSE 10 / x END, CASE WHEN false THEN 1 / 0 ELSE 1 END FROM (VALUES (0), (5)) v(x);
--> case:23 case:23
--> 0|1
--> 2|1
SELECT x IN (1, 2), x NOT IN (1, NULL), x IN (x, 7), x IN (1, 2.5), x IN ('1') FROM (VALUES (1), (3), (NULL)) v(x);
--> ?column?:16 ?column?:16 ?column?:16 ?column?:16 ?column?:16
--> NULL|NULL|NULL|NULL|NULL
--> f|NULL|t|f|f
--> t|f|t|t|t
SELECT x IN (1, 2, 3, 4, 5, 6, 7, 8, 9, 10), x NOT IN (11, 2, 3, 4, 5, 6, 7, 8, 9, NULL) FROM (VALUES (1), (11), (NULL)) v(x);
--> ?column?:16 ?column?:16
--> NULL|NULL
--> f|f
--> t|NULL
SELECT x = ANY ('{1,2}'), x > ALL (ARRAY[0, NULL]), x <> ALL ('{}'), x < ANY (NULL::int[]) FROM (VALUES (1), (0), (NULL)) v(x);
--> ?column?:16 ?column?:16 ?column?:16 ?column?:16
--> NULL|NULL|t|NULL
--> f|f|t|NULL
--> t|NULL|t|NULL
SELECT 'abc' LIKE ANY (ARRAY['x%', 'a%']), 'abc' NOT LIKE 'a_c', 'ABC' ILIKE 'a%', 'a%' LIKE 'a!%' ESCAPE '!', 'abc' SIMILAR TO 'a(b|c)+';
--> ?column?:16 ?column?:16 ?column?:16 ?column?:16 ?column?:16
--> t|f|t|t|t
SELECT x BETWEEN 1 AND 2, x NOT BETWEEN 1 AND 2, x BETWEEN SYMMETRIC 3 AND 2, x NOT BETWEEN SYMMETRIC 3 AND 2 FROM (VALUES (1), (3), (NULL)) v(x);
--> ?column?:16 ?column?:16 ?column?:16 ?column?:16
--> NULL|NULL|NULL|NULL
--> f|t|t|f
--> t|f|f|t
SELECT a, b, (a, b) < (2, 2), (a, b) >= (2, 2), (a, b) = (2, 2), (a, b) <> (2, 2), (a, b) IS NULL, (a, b) IS NOT NULL, (a, b) IS DISTINCT FROM (2, NULL) FROM (VALUES (1, NULL), (2, NULL), (2, 2), (3, 1), (NULL, NULL)) v(a, b);
--> a:23 b:23 ?column?:16 ?column?:16 ?column?:16 ?column?:16 ?column?:16 ?column?:16 ?column?:16
--> 1|NULL|t|f|f|t|f|f|t
--> 2|2|f|t|t|f|f|t|t
--> 2|NULL|NULL|NULL|NULL|NULL|f|f|f
--> 3|1|f|t|f|t|f|t|t
--> NULL|NULL|NULL|NULL|NULL|NULL|t|f|t
SELECT a, b, (a, b) IN ((1, 1), (2, 2)), (a, b) NOT IN ((1, NULL), (3, 3)) FROM (VALUES (1, NULL), (2, 2), (1, 5), (4, NULL)) v(a, b);
--> a:23 b:23 ?column?:16 ?column?:16
--> 1|5|f|NULL
--> 1|NULL|NULL|NULL
--> 2|2|t|t
--> 4|NULL|f|t
SELECT (1, 2) = (1, 2, 3);
--> ERROR 42601
SELECT (ARRAY[1, 2, 3])[2], (ARRAY[1, 2, 3])[4], (ARRAY[1, 2, 3])[2:], (ARRAY[1, 2, 3])[:1], (ARRAY[1, 2, 3])[3:1], ARRAY[]::int[], ARRAY['1', 2], ARRAY[1.5, 2]::int[];
--> array:23 array:23 array:1007 array:1007 array:1007 array:1007 array:1007 array:1007
--> 2|NULL|{2,3}|{1}|{}|{}|{1,2}|{2,2}
SELECT ARRAY[];
--> ERROR 42P18
SELECT ('{"a": [1, 2]}'::jsonb)['a'][1], ROW(1, 'a'), (ROW(1, 2)).f2, v, (v).x, to_json(v) FROM (VALUES (1, 'b')) v(x, y);
--> jsonb:3802 row:2249 f2:23 v:2249 x:23 to_json:114
--> 2|(1,a)|2|(1,b)|1|{"x":1,"y":"b"}
SELECT int4('12'), text(1), 'b' COLLATE "C" > 'a', 1 OPERATOR(pg_catalog.+) 2, pg_catalog.abs(-1), make_interval(days => 2);
--> int4:23 text:25 ?column?:16 ?column?:23 abs:23 make_interval:1186
--> 12|1|t|3|1|2 days
SELECT current_date = now()::date, current_timestamp(0) IS NOT NULL, localtimestamp IS NOT NULL, current_user;
--> ?column?:16 ?column?:16 ?column?:16 current_user:19
--> t|t|t|admin
SELECT 'abcdef'::varchar(3), 1.255::numeric(4, 2), '2020-01-01 12:00'::timestamptz, interval '1' day;
--> varchar:1043 numeric:1700 timestamptz:1184 interval:1186
--> abc|1.26|2020-01-01 12:00:00+00|1 day
SELECT 1 / 0;
--> ERROR 22012
SELECT 'a'::int;
--> ERROR 22P02
SELECT 1 + true;
--> ERROR 42883
SELECT 1 WHERE 1;
--> ERROR 42804
SELECT CASE WHEN true THEN 1 ELSE true END;
--> ERROR 42804
SELECT missing_function(1);
--> ERROR 42883
SELECT missing_column;
--> ERROR 42703
SELECT 1::missing_type;
--> ERROR 42704
SELECT true::date;
--> ERROR 42846
SELECT $1;
--> ERROR 42P02
SELECT abs(DISTINCT 1);
--> ERROR 42809
SELECT (1).x;
--> ERROR 42809
SELECT *;
--> ERROR 42601
SELECT FROM generate_series(1, 2);
--> 
--> 
--> SELECT 2
SELECT 1 +;
--> ERROR 42601
SELECT count(*), count(*) FILTER (WHERE (text::timestamptz, text::timestamp, text::date) = ((' ' || text)::timestamptz, (' ' || text)::timestamp, (' ' || text)::date)) AS equal_count FROM unnest(ARRAY['0001-01-01', '0069-12-31', '2024-02-29', '9999-12-31']) day, unnest(ARRAY[' 00:00:00', ' 23:59:59', ' 23:59:60', ' 24:00:00']) clock, unnest(ARRAY['', '.0', '.0000004']) fraction, unnest(ARRAY['', '+00', '-15', '+05:30', ' BC']) zone, concat(day, clock, fraction, zone) text WHERE text NOT LIKE '2024%BC' AND text NOT LIKE '9999%BC';
--> count:20 equal_count:20
--> 216|216
SELECT '2027-01-09 10:05:06.25-03'::timestamptz = '2027-01-09T13:05:06.250Z' AND '2027-01-09 10:05:06.1234567'::timestamp = '2027-01-09T10:05:06.123457' AS is_equal;
--> is_equal:16
--> t
SELECT count(*), count(*) FILTER (WHERE document ->> 'k' = text AND document -> 'a' = nested AND document -> 'n' IS NULL AND jsonb_array_length(document -> 'a') = 3 AND document::json ->> 'k' = text AND document ->> text = '7') AS correct_count FROM generate_series(0, 40) size, unnest(ARRAY['', '"', '\', '}]', '{[', '"k": 1, "n": 2', '\"}']) part, concat('x', repeat('x', size), part, 'y') text, jsonb_build_array(text, jsonb_build_object('k', text, 'n', 1), '[[]]'::jsonb) nested, jsonb_build_object('a', nested, 'b', text, 'k', text, text, 7) document;
--> count:20 correct_count:20
--> 287|287
