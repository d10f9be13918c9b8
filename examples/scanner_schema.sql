-- The tables of scanner.py and Scanner.java.
CREATE TABLE parcels (
    id bigint PRIMARY KEY,
    depot_id integer,
    scan_count integer NOT NULL DEFAULT 0
);

CREATE TABLE scans (
    parcel_id bigint,
    device_id integer,
    device_sequence bigint,
    depot_id integer NOT NULL,
    PRIMARY KEY (parcel_id, device_id, device_sequence)
);

INSERT INTO parcels (id) SELECT generate_series(1, 1000);
