-- Written after the other sets. The manual reports the first run of these queries.
-- returns of a mid-sized customer
SELECT id, recipient FROM parcels WHERE customer_id = {25} AND status = {'returned'} ORDER BY created_at DESC, id;
-- a depot's afternoon
SELECT * FROM parcels WHERE depot_id = {4} AND created_at BETWEEN {'2026-02-20 12:00'} AND {'2026-02-20 18:00'} AND service <> {'standard'};
-- lost or on a trailer
SELECT id FROM parcels WHERE status = {'lost'} OR trailer_id = {12} ORDER BY id DESC LIMIT 50;
-- previous page of a depot
SELECT id, status FROM parcels WHERE depot_id = {9} AND (created_at > {'2026-02-01'} OR created_at = {'2026-02-01'} AND id > {340000}) ORDER BY created_at, id LIMIT 50;
-- latest of two large customers
SELECT id, weight FROM parcels WHERE customer_id IN ({2}, {3}) ORDER BY created_at DESC, id DESC LIMIT 15;
-- latest of a mid-sized customer
SELECT id, weight FROM parcels WHERE customer_id = {12} ORDER BY created_at DESC, id DESC LIMIT 10;
-- next due
SELECT id, due_date FROM parcels WHERE status <> {'delivered'} AND due_date >= {'2026-04-01'} AND service = {'overnight'} ORDER BY due_date, id LIMIT 20;
-- alphabetical codes
SELECT tracking_code, status FROM parcels WHERE tracking_code >= {'TVF0'} ORDER BY tracking_code LIMIT 100;
-- distinct statuses of a depot
SELECT DISTINCT status FROM parcels WHERE depot_id = {100};
-- fullest trailers
SELECT trailer_id, sum(weight) FROM parcels WHERE status = {'in_transit'} GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 5;
-- repeat claimants
SELECT customer_id, count(*) FROM claims JOIN parcels p ON p.id = parcel_id WHERE state = {'open'} GROUP BY 1 HAVING count(*) > {2};
-- claims by region
SELECT region, sum(amount) FROM claims l JOIN parcels p ON p.id = l.parcel_id JOIN depots d ON d.id = p.depot_id GROUP BY 1;
-- volume of gold customers
SELECT c.name, count(p.id) FROM customers c LEFT JOIN parcels p ON p.customer_id = c.id WHERE tier = {'gold'} GROUP BY c.id ORDER BY 2 DESC, 1 LIMIT 20;
-- last parcel of each customer of a country
SELECT c.id, (SELECT max(created_at) FROM parcels WHERE customer_id = c.id) FROM customers c WHERE country = {'IS'};
-- depots that scanned a customer's parcels
SELECT d.code, count(*) FROM parcels p JOIN events e ON e.parcel_id = p.id JOIN depots d ON d.id = e.depot_id WHERE customer_id = {70} GROUP BY 1;
-- misrouted in an hour
SELECT e.parcel_id FROM events e JOIN parcels p ON p.id = e.parcel_id WHERE scanned_at >= {'2026-03-15 08:00'} AND scanned_at < {'2026-03-15 09:00'} AND e.depot_id <> p.depot_id AND service = {'express'};
-- damage by a range of devices
SELECT device_id, count(*) FROM events WHERE device_id BETWEEN {100} AND {104} AND kind = {'damaged'} GROUP BY 1;
-- silent devices
SELECT n FROM generate_series(1, 500) n WHERE NOT EXISTS (SELECT FROM events WHERE device_id = n AND scanned_at > {'2026-04-01 10:00'});
-- lost but not claimed
SELECT id FROM parcels WHERE status = {'lost'} EXCEPT SELECT parcel_id FROM claims;
-- running total of a depot
SELECT day, sum(n) OVER (ORDER BY day) FROM (SELECT created_at::date AS day, count(*) n FROM parcels WHERE depot_id = {3} GROUP BY 1) days;
-- a day by its date
SELECT count(*) FROM parcels WHERE created_at::date = {'2026-03-03'};
-- weight classes
SELECT width_bucket(weight, 0, 30, 6), count(*) FROM parcels WHERE status = {'delivered'} AND depot_id <= {5} GROUP BY 1;
