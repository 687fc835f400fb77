CREATE TABLE items (id INT PRIMARY KEY, price DECIMAL(8,2), name VARCHAR(20), KEY (name))
CREATE TABLE sequences (name VARCHAR(20) PRIMARY KEY, value BIGINT)
CREATE TABLE log (id INT PRIMARY KEY, note VARCHAR(20))
INSERT INTO items VALUES (1, 10, 'nail'), (2, 20.55, 'screw'), (3, NULL, 'bolt'), (4, 5, 'Nail')
INSERT INTO sequences VALUES ('orders', 100)
CREATE FUNCTION add_tax(net DECIMAL(8,2)) RETURNS DECIMAL(8,2) DETERMINISTIC RETURN net * 1.2
SELECT id, add_tax(price), programs.ADD_TAX(1), `add_tax`('2') + 1 FROM items ORDER BY add_tax(price), id
SELECT SUM(add_tax(price)), COUNT(*) FROM items WHERE add_tax(price) > 10 OR id = add_tax(2.5)
SELECT add_tax(price) > 10 AS large, COUNT(*) FROM items GROUP BY large ORDER BY large
SELECT add_tax()
SELECT add_tax(9999999)
SELECT programs.missing(1)
SELECT missing(1)
CALL add_tax(1)
SHOW CREATE FUNCTION add_tax
CREATE FUNCTION initials(text VARCHAR(100)) RETURNS VARCHAR(3) BEGIN DECLARE result VARCHAR(10) DEFAULT '';
  WHILE text <> '' DO SET result = CONCAT(result, UPPER(LEFT(text, 1))); SET text = IF(LOCATE(' ', text), SUBSTRING(text, LOCATE(' ', text) + 1), ''); END WHILE;
  RETURN result; END
SELECT initials('ada king lovelace'), initials(NULL), initials('a b') = 'ab', COLLATION(initials('a'))
SHOW CREATE FUNCTION initials
SELECT * FROM information_schema.PARAMETERS WHERE SPECIFIC_SCHEMA = DATABASE() AND SPECIFIC_NAME = 'initials' ORDER BY ORDINAL_POSITION
SELECT ROUTINE_NAME, DATA_TYPE, DTD_IDENTIFIER FROM information_schema.ROUTINES WHERE ROUTINE_SCHEMA = DATABASE() ORDER BY 1
CREATE FUNCTION price_of(item INT) RETURNS DECIMAL(8,2) READS SQL DATA BEGIN DECLARE result DECIMAL(8,2);
  DECLARE EXIT HANDLER FOR NOT FOUND RETURN -1; SELECT price INTO result FROM items WHERE id = item; RETURN add_tax(result); END
SELECT id, price_of(id + 1) FROM items ORDER BY id
SELECT price_of(1), (SELECT MAX(price_of(id)) FROM items)
CREATE FUNCTION count_named(wanted VARCHAR(20)) RETURNS INT DETERMINISTIC RETURN (SELECT COUNT(*) FROM items WHERE name = wanted)
SELECT a.id, b.id FROM items a JOIN items b ON b.id = count_named(a.name) ORDER BY 1
BEGIN
INSERT INTO items VALUES (count_named('nail') + 10, price_of(1), 'NAIL')
SELECT count_named('nail'), price_of(12)
ROLLBACK
CREATE FUNCTION next_value(sequence VARCHAR(20)) RETURNS BIGINT BEGIN
  UPDATE sequences SET value = value + 1 WHERE name = sequence; RETURN (SELECT value FROM sequences WHERE name = sequence); END
SELECT next_value('orders'), next_value('orders')
INSERT INTO log VALUES (next_value('orders'), 'a'), (next_value('orders'), 'b')
INSERT INTO log SELECT next_value('orders'), 'c' FROM items
INSERT INTO log VALUES (next_value('orders'), 'd'), (103, 'duplicate')
SELECT id, note, (SELECT value FROM sequences) FROM log ORDER BY id
UPDATE log SET note = next_value('orders') WHERE id = 103
DELETE FROM log WHERE id > 104 + price_of(4) - 6
SET @v = next_value('orders')
DO next_value('orders')
SELECT * FROM log ORDER BY id
SELECT @v, next_value(name) FROM sequences
BEGIN
SELECT next_value('orders')
ROLLBACK
START TRANSACTION READ ONLY
SELECT next_value('orders')
COMMIT
SELECT value FROM sequences
CREATE FUNCTION record(number INT) RETURNS INT BEGIN DECLARE CONTINUE HANDLER FOR 1062 SET number = -number;
  INSERT INTO log VALUES (number + 1000, 'first'); INSERT INTO log VALUES (103, 'duplicate');
  IF number = -3 THEN SIGNAL SQLSTATE '45000' SET MESSAGE_TEXT = 'three'; END IF; DO LAST_INSERT_ID(77); RETURN number; END
SELECT record(1), LAST_INSERT_ID()
SELECT SUM(record(id)) FROM items WHERE id > 1
SELECT id FROM log WHERE id > 1000
CREATE PROCEDURE double_it(INOUT x INT) SET x = x * 2
CREATE PROCEDURE sends() SELECT 1
CREATE PROCEDURE commits() COMMIT
CREATE FUNCTION calls(k INT) RETURNS INT BEGIN CASE k WHEN 1 THEN CALL sends(); WHEN 2 THEN CALL commits(); WHEN 3 THEN RETURN calls(4);
  WHEN 4 THEN CALL double_it(k); RETURN k; ELSE BEGIN END; END CASE; END
SELECT calls(1)
SELECT calls(2)
SELECT calls(3)
SELECT calls(4)
SELECT calls(5)
CREATE FUNCTION total() RETURNS DECIMAL(9,2) BEGIN DECLARE sum, p DECIMAL(9,2) DEFAULT 0; DECLARE c CURSOR FOR SELECT price_of(id) FROM items WHERE price > 0;
  DECLARE EXIT HANDLER FOR NOT FOUND RETURN sum; OPEN c; LOOP FETCH c INTO p; SET sum = sum + p; END LOOP; END
CREATE PROCEDURE uses() IF total() > 1 THEN SELECT total(), next_value('orders'); END IF
CALL uses()
PREPARE s FROM 'SELECT add_tax(?), initials(?)'
SET @a = 5, @b = 'x y'
EXECUTE s USING @a, @b
CREATE FUNCTION abs(x INT) RETURNS INT RETURN 42
SELECT abs(-1), programs.abs(-1)
CREATE VIEW taxed AS SELECT id, programs.add_tax(price) AS gross, price_of(id) AS same FROM items
SELECT * FROM taxed ORDER BY id
GRANT SELECT ON programs.taxed TO clerk
clerk> SELECT gross, same FROM taxed WHERE id = 1
clerk> SELECT price_of(1)
GRANT EXECUTE ON FUNCTION programs.price_of TO clerk
clerk> SELECT price_of(1)
CREATE FUNCTION f() RETURNS INT BEGIN END
CREATE FUNCTION f() RETURNS INT BEGIN SELECT 1; RETURN 1; END
CREATE FUNCTION f() RETURNS INT BEGIN COMMIT; RETURN 1; END
CREATE FUNCTION f() RETURNS INT BEGIN DROP TABLE log; RETURN 1; END
CREATE FUNCTION f() RETURNS INT BEGIN PREPARE s FROM 'DO 1'; RETURN 1; END
CREATE FUNCTION f() RETURNS INT BEGIN SET autocommit = 0; RETURN 1; END
CREATE FUNCTION f(OUT x INT) RETURNS INT RETURN 1
DROP FUNCTION add_tax
SELECT price_of(1)
