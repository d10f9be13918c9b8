CREATE TYPE address AS (street text, apartment int);
CREATE TABLE site (id int PRIMARY KEY, address address);
INSERT INTO site VALUES (1, '(Oak,7)'), (2, '(Elm,)'), (3, '(,)'), (4, NULL);
CREATE INDEX site_address ON site (address);
SELECT id FROM site WHERE address IS NULL ORDER BY id;
SELECT id FROM site WHERE address IS NOT NULL AND address > ROW('A', 0)::address ORDER BY id;
SELECT id FROM site WHERE NOT address IS NULL ORDER BY address;
DROP INDEX site_address;
CREATE INDEX ON site (address) WHERE address IS NOT NULL;
SELECT id FROM site WHERE address = ROW('Elm', NULL)::address;
SELECT id, address IS DISTINCT FROM NULL, NULL IS NOT DISTINCT FROM address,
    site IS DISTINCT FROM NULL, (id, address) IS DISTINCT FROM (id, NULL) FROM site ORDER BY id;
CREATE DOMAIN known_address AS address;
SELECT id, address::known_address IS NULL, address::known_address IS DISTINCT FROM NULL
    FROM site ORDER BY id;
CREATE TABLE document (body json);
INSERT INTO document VALUES (NULL), ('1');
SELECT document IS DISTINCT FROM NULL FROM document;
CREATE VIEW located AS SELECT id FROM site WHERE address IS DISTINCT FROM NULL;
SELECT * FROM located ORDER BY id;
CREATE TABLE site_history (LIKE site);
CREATE FUNCTION archive_site() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
    IF old IS DISTINCT FROM NULL THEN INSERT INTO site_history SELECT old.*; END IF;
    RETURN NULL;
  END $$;
CREATE TRIGGER archive_site AFTER INSERT OR DELETE ON site FOR EACH ROW EXECUTE FUNCTION archive_site();
INSERT INTO site VALUES (5, NULL);
DELETE FROM site;
SELECT id FROM site_history ORDER BY id;
CREATE TABLE stock (address address PRIMARY KEY, quantity int);
INSERT INTO stock VALUES ('(Elm,)', 1), ('(,)', 1), ('(Oak,7)', 1);
MERGE INTO stock USING (SELECT address FROM stock UNION ALL SELECT '(Ash,)') source
    ON stock.address = source.address WHEN MATCHED THEN UPDATE SET quantity = 2
    WHEN NOT MATCHED THEN INSERT VALUES (source.address, 0);
SELECT * FROM stock ORDER BY address;
SELECT to_jsonb(stock) FROM (SELECT) source LEFT JOIN stock ON true ORDER BY address;
CREATE TABLE stock_history (changed stock);
INSERT INTO stock_history SELECT nullif(stock, (SELECT changed FROM stock_history)) FROM stock;
SELECT * FROM stock_history ORDER BY 1;
SELECT to_jsonb(nullif(stock, NULL)), nullif(stock, ROW('(Oak,7)', 2)::stock), nullif(stock, stock) = stock
    FROM stock ORDER BY address;
