CREATE TABLE t (id INT PRIMARY KEY, n INT, s VARCHAR(20), KEY (s))
INSERT INTO t VALUES (1, 10, 'one'), (2, 20, 'two'), (3, NULL, 'three')
CREATE PROCEDURE sums(IN a INT, INOUT b INT, OUT c VARCHAR(20)) BEGIN
  SELECT a, b, c, `a`, a + b; SET b = a + b, c = CONCAT('sum ', b), a = 0; END
SET @a = 1, @b = 2, @c = 'x'
CALL sums(@a, @b, @c)
SELECT @a, @b, @c
CALL sums(-1 + 5, @b, @C)
SELECT @b, @c
CALL sums(1, 2, @c)
CALL sums(1)
CALL sums('x', @b, @c)
CALL sums(1.6, @b, @c)
CALL sums((SELECT MAX(n) FROM t), @b, @c)
CALL sums(unknown_column, @b, @c)
CALL missing()
CALL nowhere.missing()
PREPARE s FROM 'CALL sums(?, ?, ?)'
EXECUTE s USING @a, @b, @c
SELECT @a, @b, CAST(@c AS CHAR)
CREATE PROCEDURE loops(k INT) outer_block: BEGIN
  DECLARE i, j INT DEFAULT 0; DECLARE trace TEXT DEFAULT '';
  w: WHILE i < k DO SET i = i + 1; IF i = 2 THEN ITERATE w; ELSEIF i = 5 THEN LEAVE w; ELSE SET trace = CONCAT(trace, 'w', i); END IF; END WHILE w;
  r: REPEAT SET j = j + 1; IF j = 1 THEN ITERATE r; END IF; SET trace = CONCAT(trace, 'r', j); UNTIL j >= k END REPEAT;
  l: LOOP SET j = j - 1; IF j < 0 OR j IS NULL THEN LEAVE l; END IF; END LOOP;
  SELECT trace, i, j;
  IF k > 6 THEN LEAVE outer_block; END IF;
  SELECT 'end';
  END outer_block
CALL loops(0)
CALL loops(3)
CALL LOOPS(7)
CREATE PROCEDURE cases(x INT) BEGIN
  CASE x WHEN 1 THEN SELECT 'one'; WHEN 1 + 1 THEN SELECT 'two', x; SELECT 'again'; END CASE;
  CASE WHEN x > 1 THEN SELECT 'large'; ELSE BEGIN END; END CASE; END
CALL cases(1)
CALL cases(2)
CALL cases(NULL)
CREATE PROCEDURE scopes(n INT) BEGIN
  DECLARE s VARCHAR(20) DEFAULT 'two';
  BEGIN DECLARE n INT DEFAULT n + 1; DECLARE role INT; SET role = 4; SELECT n, role; END;
  SELECT id, n, t.n FROM t WHERE t.s = s; SELECT id FROM t ORDER BY id LIMIT n; SELECT id FROM t ORDER BY id LIMIT n, n;
  UPDATE t SET n = n WHERE id = 3; SELECT t.n FROM t WHERE id = 3; END
CALL scopes(1)
CREATE PROCEDURE types() BEGIN
  DECLARE d DECIMAL(6,2) DEFAULT 1.005; DECLARE f FLOAT DEFAULT 0.1; DECLARE c CHAR(4) DEFAULT 'a  ';
  DECLARE e ENUM('x','y') DEFAULT 2; DECLARE day DATE DEFAULT '2024-02-29 10:00:00'; DECLARE ts TIMESTAMP(3) DEFAULT 20240101120000.1234;
  DECLARE b VARBINARY(4) DEFAULT 'Ab'; DECLARE j JSON DEFAULT '{"a": [1, 2]}'; DECLARE u TINYINT UNSIGNED DEFAULT 255; DECLARE bits BIT(4) DEFAULT 5;
  DECLARE tm TIME DEFAULT '10:11:12'; DECLARE y YEAR DEFAULT 24; DECLARE st SET('p','q') DEFAULT 'q,p'; DECLARE l VARCHAR(3) CHARACTER SET latin1 DEFAULT 'é';
  SELECT d, f, c, e, day, ts, b, j, u, bits, tm, y, st, l;
  SELECT d / 3, LENGTH(c), e + 0, day + INTERVAL 1 YEAR, b = 'ab', c = 'A', JSON_EXTRACT(j, '$.a[1]'), u + 1, bits + 0, tm > '9:00', HEX(l), ROUND(d, u - 254);
  SET @day = day, @j = j; SET d = 10 / 3; SELECT d, @day, @j; END
CALL types()
CREATE PROCEDURE members(e ENUM('y','x') CHARSET utf8mb4 COLLATE utf8mb4_unicode_ci, s SET('p','q') CHARSET utf8mb4 COLLATE utf8mb4_bin)
  SELECT e = 'X', s = 'Q', e + 0, s + 0, e, s, e = 2, CASE e WHEN 'x' THEN 1 END
CALL members('x', 'q')
CALL members(NULL, '')
CREATE PROCEDURE overflow(x INT) BEGIN DECLARE v TINYINT DEFAULT 1; DECLARE s CHAR(2);
  DECLARE CONTINUE HANDLER FOR SQLEXCEPTION BEGIN GET DIAGNOSTICS CONDITION 1 @e = MYSQL_ERRNO; SELECT @e, v, s; END;
  SET v = x; SET s = x; SET v = 1 / 0; SET v = 'a' + 1; IF 'a' + 1 THEN SELECT 'yes'; END IF; END
CALL overflow(1000)
SET sql_mode = ''
CREATE PROCEDURE lenient(x INT) BEGIN DECLARE v TINYINT; SET v = x; SELECT v, @@sql_mode; SET sql_mode = 'ANSI_QUOTES'; END
SET sql_mode = 'ANSI_QUOTES,PIPES_AS_CONCAT,NO_BACKSLASH_ESCAPES'
CREATE PROCEDURE "quoted"() COMMENT 'it''s' SELECT "s" || '\' FROM t WHERE id = 1
SET sql_mode = DEFAULT
CALL lenient(1000)
CALL quoted()
SELECT @@sql_mode
SHOW CREATE PROCEDURE quoted
CREATE PROCEDURE counts() BEGIN DECLARE a, b INT;
  UPDATE t SET n = 7; SET a = ROW_COUNT(); IF a > 0 THEN SET b = ROW_COUNT(); END IF; SELECT a, b, ROW_COUNT();
  SELECT id INTO a FROM t WHERE id = 2; SELECT ROW_COUNT(); DELETE FROM t WHERE id > 1; END
CALL counts()
SELECT ROW_COUNT()
CREATE PROCEDURE factorial(k INT, OUT r DECIMAL(60)) BEGIN
  IF k <= 1 THEN SET r = 1; ELSE CALL factorial(k - 1, r); SET r = r * k; END IF; END
CALL factorial(3, @r)
SET max_sp_recursion_depth = 30
CALL factorial(31, @r)
SELECT @r
CALL factorial(32, @r)
CREATE PROCEDURE dynamic(name VARCHAR(64)) BEGIN
  SET @sql = CONCAT('CREATE TABLE ', name, ' (id INT PRIMARY KEY AUTO_INCREMENT, v INT)'); PREPARE d FROM @sql; EXECUTE d;
  SET @sql = CONCAT('INSERT INTO ', name, ' (v) VALUES (?)'), @v = 5; PREPARE d FROM @sql; EXECUTE d USING @v;
  SET @sql = CONCAT('SELECT v, LAST_INSERT_ID() = id FROM ', name); PREPARE d FROM @sql; EXECUTE d;
  PREPARE d FROM 'CALL cases(2)'; EXECUTE d; DEALLOCATE PREPARE d; END
CALL dynamic('made')
CREATE PROCEDURE replace_statement() DEALLOCATE PREPARE running
PREPARE running FROM 'CALL replace_statement()'
EXECUTE running
CREATE PROCEDURE scratch(k INT) BEGIN
  DROP TEMPORARY TABLE IF EXISTS work; CREATE TEMPORARY TABLE work (v INT); INSERT INTO work VALUES (k), (k * 2);
  CREATE TABLE copy AS SELECT v + k AS w FROM work; ALTER TABLE copy ADD COLUMN z INT DEFAULT 4; SELECT * FROM copy ORDER BY w; DROP TABLE copy; END
CALL scratch(1)
CALL scratch(2)
CREATE PROCEDURE transfer(fails BOOL) BEGIN
  DECLARE EXIT HANDLER FOR SQLEXCEPTION BEGIN ROLLBACK; RESIGNAL; END;
  START TRANSACTION; INSERT INTO t (id) VALUES (100 + fails); SAVEPOINT a; INSERT INTO t (id) VALUES (200); ROLLBACK TO a;
  IF fails THEN INSERT INTO t (id) VALUES (1); END IF; COMMIT; END
CALL transfer(FALSE)
CALL transfer(TRUE)
SELECT id FROM t ORDER BY id
SET sql_select_limit = 1
CREATE PROCEDURE unlimited() SELECT id, DATABASE() FROM t ORDER BY id
CALL unlimited
