paths:
  catalog: {tables: [product, price, stock],         budget: 5s, policy: escalate}
  aisles:  {tables: [aisle_by_price, aisle_by_name], budget: 5s, policy: refuse}
  orders:  {tables: [order, item, orders_of, items_of], budget: 2s, policy: escalate}

postgres:
  tables:
    - {from: shop.products,     key: "product:id", columns: [category_id, name, brand, is_active]}
    - {from: shop.store_prices, key: "price:{store_id}:product_id", columns: [product_id, cents]}
    - {from: shop.inventory,    key: "stock:{store_id}:product_id", columns: [quantity]}
    - {from: shop.orders,       key: "order:{id}"}
    - {from: shop.order_items,  key: "item:{order_id}:line_number"}

views:
  aisle_by_price:
    <<: &aisle
      from: price:{<store>}:<id>
      join: {product: "product:<id>", stock: "stock:{<store>}:<id>"}
      where: product.is_active == true
      select:
        {product_id: row.product_id, name: product.name, brand: product.brand, cents: row.cents, quantity: stock.quantity}
    key: aisle_by_price:{<store>}:<product.category_id>
    order_by: [{by: row.cents}, {by: id}]

  aisle_by_name:
    <<: *aisle
    key: aisle_by_name:{<store>}:<product.category_id>
    order_by: [{by: product.name, collate: en}, {by: id}]

  orders_of:
    from: order:{<id>}
    key: orders_of:<row.shopper_id>
    order_by: [{by: row.placed_at, order: descending}, {by: id, order: descending}]
    select: {id: row.id, store_id: row.store_id, status: row.status, total_cents: row.total_cents, placed_at: row.placed_at}

  items_of:                     # the keys of `item` sort as bytes, so line 10 would precede line 2
    from: item:{<order>}:<line>
    key: items_of:{<order>}
    order_by: [{by: line}]
