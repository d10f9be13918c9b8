-- a doctor's day
SELECT v.starts_at, p.surname, i.name FROM visits v JOIN patients p ON p.id = v.patient_id LEFT JOIN insurers i ON i.id = p.insurer_id WHERE v.doctor_id = {17} AND v.starts_at >= {'2026-01-20'} AND v.starts_at < {'2026-01-27'} AND v.state <> {'cancelled'} ORDER BY v.starts_at;
-- a site's week
SELECT v.id, d.name, p.surname FROM visits v JOIN doctors d ON d.id = v.doctor_id JOIN patients p ON p.id = v.patient_id WHERE v.site_code = {'S01'} AND v.starts_at BETWEEN {'2025-05-05'} AND {'2025-05-12'} ORDER BY d.name, v.starts_at;
-- overlapping booking
SELECT EXISTS (SELECT 1 FROM visits WHERE doctor_id = {300} AND starts_at < {'2026-01-15 10:30'} AND ends_at > {'2026-01-15 10:00'} AND state = {'booked'});
-- next visits in a city
SELECT v.id, v.starts_at FROM visits v JOIN sites s ON s.code = v.site_code WHERE s.city = {'City 5'} AND s.is_open AND v.state = {'booked'} ORDER BY v.starts_at LIMIT 20;
-- latest visits of a rare specialty
SELECT v.id, d.name FROM visits v JOIN doctors d ON d.id = v.doctor_id WHERE d.specialty = {'neurology'} AND v.state = {'done'} ORDER BY v.starts_at DESC LIMIT 20;
-- latest missed visits of a site
SELECT id FROM visits WHERE site_code = {'S02'} AND state = {'missed'} ORDER BY starts_at DESC LIMIT 10;
-- patient by name
SELECT id, born_on FROM patients WHERE lower(surname) = lower({'Cfcdigo'}) AND lower(given_name) LIKE {'a%'} ORDER BY lower(given_name), id LIMIT 20;
-- patient by any identifier
SELECT id FROM patients WHERE lower(surname) LIKE {'bad%'} OR phone = {'0115485863'} OR born_on = {'1980-03-04'} ORDER BY surname, id LIMIT 20;
-- patient list, page 200
SELECT p.id, p.surname, i.name FROM patients p LEFT JOIN insurers i ON i.id = p.insurer_id WHERE p.merged_into IS NULL ORDER BY lower(p.surname), lower(p.given_name), p.id LIMIT 25 OFFSET {5000};
-- patient list, by keyset
SELECT id FROM patients WHERE (lower(surname), lower(given_name), id) > ({'cfcdigo'}, {'m'}, {500}) ORDER BY lower(surname), lower(given_name), id LIMIT 25;
-- possible duplicates
SELECT a.id, b.id FROM patients a JOIN patients b ON b.born_on = a.born_on AND b.surname = a.surname AND b.id > a.id WHERE a.postcode < {'00100'};
-- history with merged records
SELECT v.id FROM visits v WHERE v.patient_id IN (SELECT id FROM patients WHERE id = {399} OR merged_into = {399}) ORDER BY v.starts_at DESC LIMIT 50;
-- history with diagnoses
SELECT v.id, d.name, string_agg(g.code, ',' ORDER BY g.position) FROM visits v JOIN doctors d ON d.id = v.doctor_id LEFT JOIN diagnoses g ON g.visit_id = v.id WHERE v.patient_id = {1} GROUP BY v.id, d.name ORDER BY v.starts_at DESC LIMIT 10;
-- latest value of each kind
SELECT DISTINCT ON (kind) kind, value FROM measurements WHERE patient_id = {2} ORDER BY kind, taken_at DESC;
-- weekly chart of a patient
SELECT date_trunc('week', taken_at), min(value), max(value) FROM measurements WHERE patient_id = {1} AND kind = {'pressure'} AND taken_at >= {'2025-01-01'} GROUP BY 1 ORDER BY 1;
-- high readings of a week
SELECT p.surname, m.value FROM measurements m JOIN patients p ON p.id = m.patient_id WHERE m.kind = {'glucose'} AND m.value > {170} AND m.taken_at >= {'2025-12-15'} AND m.taken_at < {'2025-12-22'};
-- waiting list with the last weight
SELECT v.id, w.value FROM visits v LEFT JOIN LATERAL (SELECT value FROM measurements m WHERE m.patient_id = v.patient_id AND kind = {'weight'} ORDER BY taken_at DESC LIMIT 1) w ON true WHERE v.site_code = {'S10'} AND v.state = {'booked'};
-- change since the previous reading
SELECT patient_id, taken_at FROM (SELECT patient_id, taken_at, value - lag(value) OVER (PARTITION BY patient_id ORDER BY taken_at) step FROM measurements WHERE patient_id BETWEEN {100} AND {200} AND kind = {'weight'}) s WHERE step > {110};
-- patients with a rare diagnosis
SELECT p.id, p.surname FROM patients p WHERE EXISTS (SELECT 1 FROM visits v JOIN diagnoses g ON g.visit_id = v.id WHERE v.patient_id = p.id AND g.code LIKE {'R12%'}) ORDER BY p.surname, p.id LIMIT 25;
-- patients with a common diagnosis
SELECT p.id FROM patients p WHERE p.id IN (SELECT v.patient_id FROM visits v JOIN diagnoses g ON g.visit_id = v.id WHERE g.code = {'A00.1'}) ORDER BY p.id DESC LIMIT 25;
-- two diagnoses in one visit
SELECT count(*) FROM diagnoses a JOIN diagnoses b ON b.visit_id = a.visit_id WHERE a.code = {'A05.0'} AND b.code LIKE {'A0%'} AND b.position <> a.position;
-- recall list
SELECT p.id FROM patients p WHERE p.born_on < {'1937-01-01'} AND NOT EXISTS (SELECT 1 FROM visits v WHERE v.patient_id = p.id AND v.starts_at > {'2025-01-01'}) ORDER BY p.id;
-- recall list by the last visit
SELECT p.id, max(v.starts_at) FROM patients p JOIN visits v ON v.patient_id = p.id WHERE p.postcode = {'00310'} GROUP BY p.id HAVING max(v.starts_at) < {'2025-06-01'};
-- returns within a week
SELECT count(*) FROM visits a WHERE a.site_code = {'S20'} AND a.starts_at >= {'2025-09-01'} AND EXISTS (SELECT 1 FROM visits b WHERE b.patient_id = a.patient_id AND b.starts_at > a.starts_at AND b.starts_at < a.starts_at + interval '7 days');
-- top diagnoses of a month
SELECT left(g.code, 3), count(*) FROM visits v JOIN diagnoses g ON g.visit_id = v.id WHERE v.starts_at >= {'2025-10-01'} AND v.starts_at < {'2025-11-01'} GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 10;
-- visits not invoiced
SELECT v.id FROM visits v LEFT JOIN invoices i ON i.visit_id = v.id WHERE v.state = {'done'} AND i.number IS NULL ORDER BY v.starts_at DESC LIMIT 20;
-- oldest unpaid invoices
SELECT i.number, p.surname FROM invoices i JOIN visits v ON v.id = i.visit_id JOIN patients p ON p.id = v.patient_id WHERE i.paid_on IS NULL ORDER BY i.issued_on, i.number LIMIT 30;
-- unpaid of the largest insurer
SELECT number, amount_cents FROM invoices WHERE insurer_id = {1} AND paid_on IS NULL ORDER BY amount_cents DESC, number LIMIT 20;
-- receivables by age
SELECT n.name, CASE WHEN i.issued_on > {'2025-12-01'} THEN 'current' ELSE 'overdue' END, sum(amount_cents) FROM invoices i JOIN insurers n ON n.id = i.insurer_id WHERE i.paid_on IS NULL GROUP BY 1, 2;
-- a patient's balance
SELECT coalesce(sum(i.amount_cents), 0) FROM invoices i JOIN visits v ON v.id = i.visit_id WHERE v.patient_id = {10} AND i.paid_on IS NULL;
-- last invoice number of a year
SELECT max(number) FROM invoices WHERE number LIKE {'2024-%'};
-- invoice by its last digits
SELECT number FROM invoices WHERE number LIKE {'%123456'} AND issued_on >= {'2023-06-01'};
-- revenue by specialty and city
SELECT d.specialty, s.city, sum(i.amount_cents) FROM invoices i JOIN visits v ON v.id = i.visit_id JOIN doctors d ON d.id = v.doctor_id JOIN sites s ON s.code = d.site_code WHERE i.issued_on BETWEEN {'2025-07-01'} AND {'2025-09-30'} GROUP BY ROLLUP (1, 2);
-- this month beside the last
WITH monthly AS (SELECT site_code, date_trunc('month', starts_at) m, count(*) n FROM visits WHERE starts_at >= {'2025-10-01'} AND starts_at < {'2025-12-01'} GROUP BY 1, 2) SELECT a.site_code, a.n, b.n FROM monthly a JOIN monthly b ON b.site_code = a.site_code AND b.m = a.m - interval '1 month';
-- share of missed visits per site
SELECT site_code, round(100.0 * count(*) FILTER (WHERE state = {'missed'}) / count(*), 2) FROM visits GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 5;
-- busiest three doctors per site
SELECT * FROM (SELECT site_code, doctor_id, dense_rank() OVER (PARTITION BY site_code ORDER BY count(*) DESC) r FROM visits WHERE starts_at >= {'2025-12-01'} GROUP BY 1, 2) s WHERE r <= {3};
-- hours of the day
SELECT extract(hour FROM starts_at), count(*) FROM visits WHERE doctor_id IN (SELECT id FROM doctors WHERE site_code = {'S30'}) AND extract(year FROM starts_at) = {2025} GROUP BY 1;
-- next visit of every doctor
SELECT d.id, (SELECT min(starts_at) FROM visits v WHERE v.doctor_id = d.id AND v.starts_at > {'2026-01-10'} AND v.state = {'booked'}) FROM doctors d;
-- doctors without bookings
SELECT id FROM doctors WHERE id NOT IN (SELECT doctor_id FROM visits WHERE starts_at >= {'2026-02-05'});
-- range of the calendar
SELECT min(starts_at), max(starts_at) FROM visits WHERE site_code = {'S45'};
-- optional filters of a search form
SELECT v.id FROM visits v JOIN patients p ON p.id = v.patient_id WHERE ({''} = '' OR v.site_code = {''}) AND ({'missed'} = '' OR v.state = {'missed'}) AND p.born_on >= {'2010-01-01'} ORDER BY v.id DESC LIMIT 20;
-- total for that form
SELECT count(*) FROM visits v JOIN patients p ON p.id = v.patient_id WHERE v.state = {'missed'} AND p.born_on >= {'2010-01-01'};
