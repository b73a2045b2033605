# Betterfield's views. docs/build/views.md describes the fields.
paths:
  open_orders:  {tables: [open_orders],             budget: 2s,  policy: refuse}
  aisle_stock:  {tables: [aisle_stock],             budget: 30s, policy: degrade, max_stale: 1h}
  best_sellers: {tables: [sku_sales, best_sellers], budget: 10m, policy: degrade, max_stale: 24h}

views:
  card:
    from: price:<id>
    join:
      stock: stock:<id>
    key: card:<id>
    select:
      price: row
      price_version: row_version
      stock: stock
      stock_version: stock_version

  open_orders:
    from: order:{<store>}:<shopper>:<order>
    members: {row: {optional status: any, optional sku: any, optional quantity: any}}
    where: row.status in ["placed", "picking", "delivering"]
    key: open_orders:{<store>}:<shopper>
    top: {limit: 100}
    select:
      order: order
      sku: row.sku
      quantity: row.quantity
      status: row.status

  aisle_stock:
    from: stock:{<store>}:<sku>
    members: {row: {optional quantity: any, optional aisle: any}}
    where: (row.quantity ?? 0) > 0
    key: aisle_stock:{<store>}:a<row.aisle>
    aggregate:
      in_stock_count: count()
      units: sum(row.quantity)

  sku_sales:
    from: order:{<store>}:<shopper>:<order>
    members: {row: {optional status: any, optional sku: any, optional quantity: any}}
    where: row.sku != nil && row.status != "cancelled"
    key: sku_sales:{<store>}:<row.sku>
    aggregate:
      order_count: count()
      units: sum(row.quantity)

  best_sellers:
    from: sku_sales:{<store>}:<sku>
    key: best_sellers:{<store>}
    top: {limit: 10, by: row.units, order: descending}
    select:
      sku: sku
      units: row.units
