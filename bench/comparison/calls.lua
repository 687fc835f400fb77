-- Repeats one kind of call on a table of 200,000 rows, and checks the row count of each result.
-- Statements with placeholders are prepared, unless --db-ps-mode is `disable`.
local ROW_COUNT = 200000
local ROWS_PER_GROUP = 10
local GROUP_COUNT = ROW_COUNT / ROWS_PER_GROUP
local SELECT = "SELECT id, note FROM accounts WHERE "
local RANGE = "id BETWEEN ? AND ?"
local calls = {}
local statements = {}
local connection

sysbench.cmdline.options = {call = {"A key of `calls`", ""}, size = {"Rows per call", 1}}

local function choose_id()
   return sysbench.rand.uniform(0, ROW_COUNT - 1)
end

local function choose_range(size)
   local id = sysbench.rand.uniform(0, ROW_COUNT - size)
   return id, id + size - 1
end

-- Returns a range that no other thread chooses, so that writers never wait for each other.
local function choose_private_range(size)
   local rows_per_thread = math.floor(ROW_COUNT / sysbench.opt.threads)
   local id = sysbench.tid * rows_per_thread + sysbench.rand.uniform(0, rows_per_thread - size)
   return id, id + size - 1
end

local function prepare_statement(sql, parameter_count)
   local statement = {handle = connection:prepare(sql)}
   for index = 1, parameter_count do
      statement[index] = statement.handle:bind_create(sysbench.sql.type.INT)
   end
   statement.handle:bind_param(unpack(statement))
   return statement
end

-- The further arguments are the integer values of the placeholders.
local function execute_sql(sql, ...)
   statements[sql] = statements[sql] or prepare_statement(sql, select("#", ...))
   for index, value in ipairs({...}) do statements[sql][index]:set(value) end
   return statements[sql].handle:execute()
end

local function check_row_count(expected_row_count, result)
   assert(result.nrows == expected_row_count, result.nrows .. " rows, not " .. expected_row_count)
end

local function insert_rows(table_name, first_id, row_count, suffix)
   local rows = {}
   for id = first_id, first_id + row_count - 1 do
      rows[#rows + 1] = ("(%d, %d, 'user%d@example.com', '%060d', 0)"):format(
         id, id % GROUP_COUNT, id, id)
   end
   connection:query(
      ("INSERT INTO %s VALUES %s %s"):format(table_name, table.concat(rows, ","), suffix or ""))
end

function calls.primary_key()
   check_row_count(1, execute_sql(SELECT .. "id = ?", choose_id()))
end

function calls.secondary_index()
   check_row_count(ROWS_PER_GROUP, execute_sql(SELECT .. "group_id = ?", choose_id() % GROUP_COUNT))
end

function calls.unique_index()
   check_row_count(1, connection:query(SELECT .. "email = 'user" .. choose_id() .. "@example.com'"))
end

function calls.range(size)
   check_row_count(size, execute_sql(SELECT .. RANGE, choose_range(size)))
end

function calls.in_list(size)
   local ids, first_id = {}, choose_id()
   for index = 1, size do ids[index] = (first_id + index * 7919) % ROW_COUNT end
   check_row_count(size, connection:query(SELECT .. "id IN (" .. table.concat(ids, ",") .. ")"))
end

function calls.sort(size)
   local sql = SELECT .. RANGE .. " ORDER BY note DESC LIMIT 10"
   check_row_count(10, execute_sql(sql, choose_range(size)))
end

function calls.group(size)
   local sql = "SELECT id % 5, COUNT(*), SUM(group_id) FROM accounts WHERE " .. RANGE
   check_row_count(5, execute_sql(sql .. " GROUP BY id % 5", choose_range(size)))
end

function calls.join(size)
   local sql = "SELECT a.id, b.note FROM accounts a JOIN accounts b ON b.id = a.group_id WHERE a."
   check_row_count(size, execute_sql(sql .. RANGE, choose_range(size)))
end

function calls.subquery(size)
   local sql = SELECT .. "id IN (SELECT group_id FROM accounts WHERE " .. RANGE .. ")"
   check_row_count(size, execute_sql(sql, choose_range(size)))
end

function calls.union(size)
   local first_id, last_id = choose_range(size)
   local sql = SELECT .. RANGE .. " UNION " .. SELECT .. RANGE
   check_row_count(size, execute_sql(sql, first_id, last_id - 1, first_id + 1, last_id))
end

function calls.window(size)
   local sql = "SELECT id, SUM(group_id) OVER (ORDER BY id) FROM accounts WHERE " .. RANGE
   check_row_count(size, execute_sql(sql, choose_range(size)))
end

function calls.insert(size)
   insert_rows("events", sysbench.rand.uniform(0, 2 ^ 30) * 2 ^ 22 +
      sysbench.rand.uniform(0, 2 ^ 12 - 1) * 2 ^ 10, size)
end

function calls.upsert(size)
   local clause = connection.driver:name() == "pgsql" and "ON CONFLICT (id) DO UPDATE SET"
      or "ON DUPLICATE KEY UPDATE"
   local first_id = choose_private_range(size)
   insert_rows("accounts", first_id, size, clause .. " balance = accounts.balance + 1")
end

function calls.update(size)
   local sql = "UPDATE accounts SET balance = balance + 1 WHERE " .. RANGE
   execute_sql(sql, choose_private_range(size))
end

function calls.delete_and_insert(size)
   local first_id, last_id = choose_private_range(size)
   connection:query("BEGIN")
   execute_sql("DELETE FROM accounts WHERE " .. RANGE, first_id, last_id)
   insert_rows("accounts", first_id, size)
   connection:query("COMMIT")
end

function calls.lock(size)
   connection:query("BEGIN")
   check_row_count(size, execute_sql(SELECT .. RANGE .. " FOR UPDATE", choose_private_range(size)))
   connection:query("COMMIT")
end

function calls.connect()
   connection:disconnect()
   connection = sysbench.sql.driver():connect()
end

function calls.prepare()
   local statement = prepare_statement(SELECT .. "id = ?", 1)
   statement[1]:set(choose_id())
   statement.handle:execute()
   statement.handle:close()
end

function thread_init()
   connection = sysbench.sql.driver():connect()
end

function prepare()
   thread_init()
   local columns =
      "id BIGINT PRIMARY KEY, group_id INT, email VARCHAR(40), note VARCHAR(60), balance INT"
   connection:query(("CREATE TABLE events (%s)"):format(columns))
   connection:query(("CREATE TABLE accounts (%s, UNIQUE (email))"):format(columns))
   connection:query("CREATE INDEX by_group ON accounts (group_id)")
   for id = 0, ROW_COUNT - 1, 1000 do insert_rows("accounts", id, 1000) end
end

function event()
   calls[sysbench.opt.call](sysbench.opt.size)
end
