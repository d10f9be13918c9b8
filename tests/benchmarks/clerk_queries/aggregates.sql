-- Aggregates of whole tables.
-- count of events
SELECT count(*) FROM events;
-- count of parcels
SELECT count(*) FROM parcels;
-- events by kind
SELECT kind, count(*) FROM events GROUP BY 1;
-- first and last event by depot
SELECT depot_id, count(*), min(scanned_at), max(scanned_at) FROM events GROUP BY 1;
-- events by depot and kind
SELECT depot_id, kind, count(*), avg(number) FROM events GROUP BY 1, 2;
-- events by day
SELECT date_trunc('day', scanned_at), count(*) FROM events GROUP BY 1;
-- filtered count of events
SELECT count(*) FROM events WHERE kind <> {'sorted'} AND depot_id > {10};
-- weight by service and status
SELECT service, status, count(*), sum(weight), avg(weight), max(weight) FROM parcels GROUP BY 1, 2;
-- revenue by service
SELECT service, sum(weight * {1.19} + {4.5}), count(*) FILTER (WHERE delivered_at::date > due_date) FROM parcels GROUP BY 1;
-- heaviest customers
SELECT customer_id, sum(weight) FROM parcels GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 20;
-- mean delivery time
SELECT service, avg(delivered_at - created_at) FROM parcels GROUP BY 1;
-- spread of weights
SELECT depot_id, round(stddev(weight), 6), round(avg(weight::float8)::numeric, 6) FROM parcels GROUP BY 1;
