CREATE TABLE days (id int PRIMARY KEY, day text);
INSERT INTO days VALUES (1, '01/02/03'), (2, '2024-02-01'), (3, '04.05.06 10:00'), (4, '08-Jan-09'), (5, 'Jan 8 2024'), (6, '8 Jan 2024'), (7, '240201');
SELECT day::date, '01/02/03'::date, '[01/02/03,)'::daterange, '{01/02/03}'::timestamp[] FROM days ORDER BY id;
SET DateStyle = European;
SET DateStyle = ISO;
SHOW DateStyle;
SELECT day::date, '01/02/03'::date, '[01/02/03,)'::daterange, '{01/02/03}'::timestamp[] FROM days ORDER BY id;
SELECT '31.12.2024 10:00'::timestamptz;
SELECT '12/31/2024'::date; -- fails
CREATE VIEW first_days AS SELECT date '01/02/2024';
SET DateStyle = ISO, YMD;
SELECT day::date, '01/02/03'::date, '[01/02/03,)'::daterange, '{01/02/03}'::timestamp[] FROM days ORDER BY id;
ALTER TABLE days ALTER day TYPE date USING day::date;
SET DateStyle = DMY, YMD; -- fails
SET DateStyle = 'unknown'; -- fails
RESET DateStyle;
SELECT * FROM days, first_days ORDER BY id;
SELECT convert_to('5 €', 'LATIN9'), convert_from('\x8a', 'windows-1250'), convert('\xa4', 'LATIN9', 'UTF8'), pg_char_to_encoding('iso-8859-2');
SELECT convert_to('5 €', 'LATIN1'); -- fails
SELECT convert_from('\x81', 'WIN1252'); -- fails
SELECT convert_from('a', 'unknown'); -- fails
