-- Written third. journal/planner-statistics.md has their first run, and what was changed after it.
-- a customer's open parcels
SELECT tracking_code, status, due_date FROM parcels WHERE customer_id = {45} AND delivered_at IS NULL ORDER BY due_date, id;
-- a customer's recent parcels
SELECT count(*) FROM parcels WHERE customer_id = {3} AND created_at > {'2026-03-28'};
-- several tracking codes
SELECT * FROM parcel_details WHERE tracking_code IN ({'TVC4CA4238A0B923'}, {'TVC81E728D9D4C2F'}, {'TVECCBC87E4B5CE2'});
-- delivered at a small depot
SELECT id, recipient FROM parcels WHERE status = {'delivered'} AND depot_id = {280} ORDER BY created_at DESC, recipient LIMIT 30;
-- oldest waiting at the hub
SELECT id FROM parcels WHERE depot_id = {1} AND status = {'created'} ORDER BY created_at, id LIMIT 20;
-- first waiting by number
SELECT id, weight FROM parcels WHERE status = {'created'} AND service = {'express'} ORDER BY id LIMIT 100;
-- latest delivered
SELECT id, delivered_at FROM parcels WHERE status = {'delivered'} ORDER BY created_at DESC, id LIMIT 50;
-- due today by service
SELECT service, count(*) FROM parcels WHERE due_date = {'2026-03-30'} AND status IN ({'created'}, {'in_transit'}) GROUP BY 1;
-- any overdue
SELECT EXISTS (SELECT FROM parcels WHERE status = {'in_transit'} AND depot_id = {33} AND due_date < {'2026-03-28'});
-- manifest of three trailers
SELECT trailer_id, tracking_code, c.name FROM parcels p JOIN customers c ON c.id = customer_id WHERE trailer_id IN ({3}, {4}, {5}) ORDER BY 1, 2;
-- next page of customers
SELECT id, name, email FROM customers WHERE (name, id) > ({'Customer 8'}, {0}) AND country = {'FR'} ORDER BY name, id LIMIT 40;
-- page 200 of returns
SELECT id, tracking_code FROM parcels WHERE status = {'returned'} ORDER BY id DESC LIMIT 25 OFFSET {5000};
-- latest in a region
SELECT p.id, d.code FROM parcels p JOIN depots d ON d.id = p.depot_id WHERE d.region = {'region 7'} AND p.status = {'in_transit'} ORDER BY p.created_at DESC, p.id DESC LIMIT 30;
-- a region's weekend
SELECT count(*) FROM parcels WHERE depot_id IN (SELECT id FROM depots WHERE region = {'region 9'}) AND created_at BETWEEN {'2026-03-14'} AND {'2026-03-16'};
-- depots above capacity
SELECT code FROM depots d WHERE capacity < (SELECT count(*) FROM parcels WHERE depot_id = d.id AND created_at >= {'2026-03-29'});
-- returns by country
SELECT country, count(*) FROM customers c JOIN parcels p ON p.customer_id = c.id WHERE status = {'returned'} AND created_at >= {'2026-03-01'} GROUP BY 1;
-- parcels by customer name
SELECT p.id, p.status FROM parcels p JOIN customers c ON c.id = p.customer_id WHERE c.name LIKE {'Customer 12a%'} ORDER BY p.created_at DESC, p.id LIMIT 50;
-- largest recent claims
SELECT l.id, l.amount, p.tracking_code FROM claims l JOIN parcels p ON p.id = l.parcel_id WHERE opened_at > {'2026-03-27'} ORDER BY amount DESC, l.id LIMIT 10;
-- oldest open claims
SELECT l.id, v.name, v.code FROM claims l JOIN parcel_details v ON v.id = l.parcel_id WHERE state = {'open'} ORDER BY opened_at, l.id LIMIT 20;
-- parcels with optional claims
SELECT p.id, l.amount FROM parcels p LEFT JOIN claims l ON l.parcel_id = p.id WHERE p.customer_id = {120} ORDER BY p.id;
-- scan counts of lost parcels
SELECT p.id, count(*), max(scanned_at) FROM parcels p JOIN events e ON e.parcel_id = p.id WHERE p.status = {'lost'} GROUP BY p.id;
-- damaged on a trailer
SELECT id FROM parcels p WHERE trailer_id = {250} AND EXISTS (SELECT FROM events WHERE parcel_id = p.id AND kind = {'damaged'});
-- stale in transit
SELECT id FROM parcels p WHERE status = {'in_transit'} AND depot_id = {60} AND NOT EXISTS (SELECT FROM events WHERE parcel_id = p.id AND scanned_at > {'2026-03-29'});
-- last scan of some devices
SELECT n, (SELECT scanned_at FROM events WHERE device_id = n ORDER BY scanned_at DESC LIMIT 1) FROM generate_series(1, 40) n;
-- a device's days
SELECT scanned_at::date, count(*) FROM events WHERE device_id = {1500} GROUP BY 1 ORDER BY 1 DESC LIMIT 14;
-- busiest devices of a morning
SELECT device_id, count(*) FROM events WHERE scanned_at >= {'2026-03-18 06:00'} AND scanned_at < {'2026-03-18 12:00'} GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 10;
-- latest scans at the hub
SELECT parcel_id, kind FROM events WHERE depot_id = {1} ORDER BY scanned_at DESC, parcel_id DESC LIMIT 25;
-- a parcel's history
SELECT scanned_at, kind FROM events WHERE parcel_id = {5000} UNION ALL SELECT opened_at, state FROM claims WHERE parcel_id = {5000} ORDER BY 1 LIMIT 50;
-- calendar
SELECT day, (SELECT count(*) FROM parcels WHERE depot_id = {25} AND created_at >= day AND created_at < day + interval '1 day') FROM generate_series(timestamptz '2026-03-01', '2026-03-31', '1 day') day;
-- week against week
SELECT count(*) FILTER (WHERE created_at >= '2026-02-08'), count(*) FILTER (WHERE status = 'returned'), sum(weight) FROM parcels WHERE created_at >= {'2026-02-01'} AND created_at < {'2026-02-15'};
-- median transit of a depot
SELECT percentile_cont(0.5) WITHIN GROUP (ORDER BY delivered_at - created_at) FROM parcels WHERE depot_id = {15} AND status = {'delivered'};
-- heaviest parcels
SELECT id, weight FROM parcels WHERE service = {'overnight'} ORDER BY weight DESC, id LIMIT 10;
-- active customers
SELECT count(DISTINCT customer_id) FROM parcels WHERE created_at >= {'2026-03-20'};
