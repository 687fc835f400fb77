// Installs Vendure with its default search plugin, fills its catalog, searches it and takes an
// order. Usage: node shop.js MYSQL_PORT HTTP_PORT

const assert = require("node:assert/strict");
const { setTimeout: sleep } = require("node:timers/promises");
const vendure = require("@vendure/core");

const HOST = "127.0.0.1";
const [mysqlPort, httpPort] = process.argv.slice(2).map(Number);
const PRODUCTS = {
  "Oak table": "A solid table for the kitchen",
  "Pine chair": "It goes with any table",
  "Desk lamp": "Bright and small",
};

// Returns a function that runs a GraphQL operation with one field, and returns that field.
function createClient(path) {
  let token = "";
  return async (query) => {
    const response = await fetch(`http://${HOST}:${httpPort}/${path}`, {
      method: "POST",
      headers: { "content-type": "application/json", authorization: `Bearer ${token}` },
      body: JSON.stringify({ query }),
    });
    token = response.headers.get("vendure-auth-token") ?? token;
    const { data, errors } = await response.json();
    assert.equal(errors, undefined, JSON.stringify(errors));
    return Object.values(data)[0];
  };
}

async function createProduct(admin, name, description) {
  const slug = name.toLowerCase().replace(" ", "-");
  const { id } = await admin(`mutation { createProduct(input: {translations: [{languageCode: en,
    name: "${name}", slug: "${slug}", description: "${description}"}]}) { id } }`);
  await admin(`mutation { createProductVariants(input: [{productId: ${id}, sku: "S${id}",
    price: 1000, stockOnHand: 5, translations: [{languageCode: en, name: "${name}"}]}]) { id } }`);
}

async function search(shop, term) {
  const result = await shop(`{ search(input: {term: "${term}", groupByProduct: true}) {
    totalItems items { productName productVariantId score } facetValues { count } } }`);
  assert.equal(result.totalItems, result.items.length);
  return result.items;
}

async function placeOrder(shop, variantId) {
  const fields = "{ ... on Order { state totalWithTax } ... on ErrorResult { message } }";
  let order;
  for (const step of [
    `addItemToOrder(productVariantId: ${variantId}, quantity: 2)`,
    `setCustomerForOrder(input: {firstName: "A", lastName: "B", emailAddress: "a@example.com"})`,
    `setOrderShippingAddress(input: {streetLine1: "1 Main Street", countryCode: "DE"})`,
    `setOrderShippingMethod(shippingMethodId: [1])`,
    `transitionOrderToState(state: "ArrangingPayment")`,
    `addPaymentToOrder(input: {method: "card", metadata: {}})`,
  ]) {
    order = await shop(`mutation { ${step} ${fields} }`);
    assert.equal(order.message, undefined, step);
  }
  return order;
}

async function main() {
  const app = await vendure.bootstrap({
    apiOptions: { hostname: HOST, port: httpPort },
    authOptions: { tokenMethod: "bearer" },
    dbConnectionOptions: {
      type: "mysql",
      host: HOST,
      port: mysqlPort,
      username: "root",
      database: "vendure",
      synchronize: true,
    },
    paymentOptions: { paymentMethodHandlers: [vendure.dummyPaymentHandler] },
    logger: new vendure.DefaultLogger({ level: vendure.LogLevel.Error }),
    plugins: [vendure.DefaultJobQueuePlugin.init({}), vendure.DefaultSearchPlugin.init({})],
  });
  await app.get(vendure.JobQueueService).start();
  const settlement = { name: "automaticSettle", value: "true" };
  await app.get(vendure.Populator).populateInitialData({
    defaultLanguage: "en",
    defaultZone: "Europe",
    countries: [{ name: "Germany", code: "DE", zone: "Europe" }],
    taxRates: [{ name: "Standard", percentage: 20 }],
    shippingMethods: [{ name: "Parcel", price: 500 }],
    paymentMethods: [
      { name: "Card", handler: { code: "dummy-payment-handler", arguments: [settlement] } },
    ],
    collections: [],
  });

  const admin = createClient("admin-api");
  await admin(`mutation { login(username: "superadmin", password: "superadmin") { __typename } }`);
  for (const product of Object.entries(PRODUCTS)) await createProduct(admin, ...product);
  const { id: jobId } = await admin("mutation { reindex { id } }");
  while (!(await admin(`{ job(jobId: ${jobId}) { isSettled } }`)).isSettled) await sleep(100);

  const shop = createClient("shop-api");
  const found = await search(shop, "table");
  assert.deepEqual(
    found.map((item) => item.productName),
    ["Oak table", "Pine chair"],
  );
  assert.equal((await search(shop, "brig"))[0].productName, "Desk lamp");
  const order = await placeOrder(shop, found[0].productVariantId);
  assert.deepEqual(order, { state: "PaymentSettled", totalWithTax: 2900 });

  const { driver } = app.get(vendure.TransactionalConnection).rawConnection;
  assert.deepEqual((await driver.createSchemaBuilder().log()).upQueries, []);
  console.log(JSON.stringify({ found, order }));
  await app.close();
}

main().then(
  () => process.exit(0),
  (error) => {
    console.error(error);
    process.exit(1);
  },
);
