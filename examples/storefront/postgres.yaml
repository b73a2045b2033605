paths:
  order_status: {tables: [order],       budget: 2s,  policy: escalate}
  prices:       {tables: [price, card], budget: 5s,  policy: escalate}
  stock_levels: {tables: [stock],       budget: 30s, policy: degrade, max_stale: 1h}

postgres:
  tables:
    - {from: storefront.products, key: "price:{store_id}:sku", columns: [cents]}
    - {from: storefront.products, key: "stock:{store_id}:sku", columns: [quantity]}
    - {from: storefront.orders,   key: "order:{store_id}:shopper:id"}
