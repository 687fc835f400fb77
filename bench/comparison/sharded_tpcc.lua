-- Runs sysbench-tpcc, which must be on LUA_PATH. The commands `create` or `create_sharded`, and then
-- `load`, replace its `prepare`. The transactions are unchanged.
require("tpcc")

local SHARD_KEYS = {
   warehouse = "w_id", district = "d_w_id", customer = "c_w_id", history = "h_w_id",
   orders = "o_w_id", new_orders = "no_w_id", order_line = "ol_w_id", stock = "s_w_id"
}

-- Shards each table by its warehouse, and makes `item` a reference table.
local function add_shard_key(sql)
   local table_name = sql:match("IF NOT EXISTS ([%a_]+)")
   if table_name == nil then return sql end
   if table_name == "item" then return (sql:gsub("create table", "CREATE REFERENCE TABLE")) end
   return (sql:gsub("%)([^)]*)$", ", SHARD KEY (" .. SHARD_KEYS[table_name] .. "))%1"))
end

local function create_schema(rewrite_sql)
   local driver, connection = db_connection_init()
   local proxy = {query = function(_, sql) return connection:query(rewrite_sql(sql)) end}
   for _, name in ipairs({"bulk_insert_init", "bulk_insert_next", "bulk_insert_done"}) do
      proxy[name] = function(_, ...) return connection[name](connection, ...) end
   end
   create_tables(driver, proxy, 1)
end

-- Needs one thread for each warehouse.
local function load_warehouse()
   local driver, connection = db_connection_init()
   load_tables(driver, connection, sysbench.tid % sysbench.opt.threads + 1)
end

local commands = sysbench.cmdline.commands
commands.create = {function() create_schema(tostring) end}
commands.create_sharded = {function() create_schema(add_shard_key) end}
commands.load = {load_warehouse, sysbench.cmdline.PARALLEL_COMMAND}
