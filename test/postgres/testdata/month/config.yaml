# This continues the mappings of package sqlstore. The prefix shop_ avoids the names of the Betterfield mix.
    - {from: shop.stores, key: "store:id"}
    - {from: shop.categories, key: "category:id"}
    - {from: shop.products, key: "product:id"}
    - {from: shop.store_prices, key: "shop_price:{store_id}:product_id", columns: [product_id, cents, updated_at]}
    - {from: shop.promotions, key: "promotion:id"}
    - {from: shop.inventory, key: "shop_stock:{store_id}:product_id", columns: [quantity]}
    - {from: shop.delivery_slots, key: "slot:id"}
    - {from: shop.orders, key: "shop_order:{id}"}
    - {from: shop.order_items, key: "item:{order_id}:line_number"}
    - {from: shop.recommendations, key: "shop_rec:product_id", columns: [product_ids]}
{MIX_PATHS}
  catalog:  {tables: [store, category, product, barcode], budget: 30s, policy: degrade, max_stale: 24h}
  shop_prices: {tables: [shop_price, promotion, promotions_of], budget: 5s, policy: escalate}
  stock:    {tables: [shop_stock, slot, slots_of], budget: 30s, policy: degrade, max_stale: 1h}
  aisles:   {tables: [aisle_in_stock, aisle_by_price, aisle_by_name], budget: 5s, policy: refuse}
  orders:   {tables: [shop_order, item, orders_of, items_of], budget: 2s, policy: escalate}
  shop_recommendations: {tables: [shop_rec], budget: 10m, policy: degrade, max_stale: 24h}
cache: {max_memory: 256MiB}
storage: {cache_memory: 128MiB}
builder: {max_memory: 16GiB}
views:
  promotions_of:
    from: promotion:<id>
    key: promotions_of:{<row.store_id>}:<row.product_id>
    top: {limit: 20, by: row.ends_at}
    select: {percent_off: row.percent_off, starts_at: row.starts_at, ends_at: row.ends_at}
  aisle_by_price:
    from: shop_price:{<store>}:<id>
    join: {product: "product:<id>"}
    where: product.is_active == true
    key: aisle_by_price:{<store>}:<product.category_id>
    top: {limit: 10000, by: row.cents, order: ascending}
    select: row.product_id
  aisle_by_name:
    from: shop_price:{<store>}:<id>
    join: {product: "product:<id>"}
    where: product.is_active == true
    key: aisle_by_name:{<store>}:<product.category_id>
    top: {limit: 10000, by: product.name, order: ascending, collate: bytes}
    select: row.product_id
  orders_of:
    from: shop_order:{<id>}
    key: orders_of:<row.shopper_id>
    top: {limit: 1000, by: row.placed_at}
    select: {id: row.id, store_id: row.store_id, status: row.status, total_cents: row.total_cents, placed_at: row.placed_at}
  items_of:
    from: item:{<order>}:<line>
    key: items_of:{<order>}
    top: {limit: 500, by: row.line_number, order: ascending}
  slots_of:
    from: slot:<id>
    where: row.booked < row.capacity
    key: slots_of:{<row.store_id>}
    top: {limit: 500, by: row.starts_at, order: ascending}
  barcode:
    from: product:<id>
    key: barcode:<row.barcode>
    select: row.id
  aisle_in_stock:
    from: shop_price:{<store>}:<id>
    join: {product: "product:<id>", stock: "shop_stock:{<store>}:<id>"}
    where: product.is_active == true && (stock.quantity ?? 0) > 0
    key: aisle_in_stock:{<store>}:<product.category_id>
    top: {limit: 10000, by: row.cents, order: ascending}
    select: {id: row.product_id, name: product.name, cents: row.cents, quantity: stock.quantity}
