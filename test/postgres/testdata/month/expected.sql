-- Each statement selects the keys of one table or view of config.yaml, with their values, or NULL if they are absent.
-- Ties of `top` are in the byte order of the input keys.
SELECT 'store:' || id, to_jsonb(stores) FROM stores;
SELECT 'category:' || id, to_jsonb(categories) FROM categories;
SELECT 'product:' || id, to_jsonb(products) FROM products;
SELECT 'barcode:' || barcode, to_jsonb(id) FROM products WHERE barcode IS NOT NULL;
SELECT format('shop_price:{%s}:%s', store_id, product_id), to_jsonb(store_prices) - 'store_id' FROM store_prices;
SELECT 'promotion:' || id, to_jsonb(promotions) FROM promotions;
SELECT format('shop_stock:{%s}:%s', store_id, product_id), jsonb_build_object('quantity', quantity) FROM inventory;
SELECT 'slot:' || id, to_jsonb(delivery_slots) FROM delivery_slots;
SELECT 'shop_rec:' || product_id, jsonb_build_object('product_ids', product_ids) FROM recommendations;
SELECT format('shop_order:{%s}', id), to_jsonb(orders)
FROM orders FULL JOIN (SELECT DISTINCT order_id AS id FROM old_keys) AS old_ids USING (id);
SELECT format('item:{%s}:%s', order_id, line_number), to_jsonb(order_items)
FROM order_items FULL JOIN old_keys USING (order_id, line_number);
SELECT format('items_of:{%s}', order_id),
  jsonb_agg(order_items ORDER BY line_number) FILTER (WHERE product_id IS NOT NULL)
FROM order_items FULL JOIN old_keys USING (order_id, line_number) GROUP BY order_id;
SELECT 'orders_of:' || shopper_id, to_jsonb((array_agg(
  jsonb_build_object('id', id, 'store_id', store_id, 'status', status, 'total_cents', total_cents,
    'placed_at', placed_at) ORDER BY placed_at DESC, id || '}' COLLATE "C") FILTER (WHERE id IS NOT NULL))[:1000])
FROM orders FULL JOIN (SELECT DISTINCT shopper_id FROM old_keys) AS old_ids USING (shopper_id) GROUP BY shopper_id;
SELECT format('promotions_of:{%s}:%s', store_id, product_id), to_jsonb((array_agg(
  jsonb_build_object('percent_off', percent_off, 'starts_at', starts_at, 'ends_at', ends_at)
  ORDER BY ends_at DESC, id::text COLLATE "C"))[:20])
FROM promotions GROUP BY store_id, product_id;
SELECT format('slots_of:{%s}', store_id), jsonb_agg(delivery_slots ORDER BY starts_at) FILTER (WHERE booked < capacity)
FROM delivery_slots GROUP BY store_id;
SELECT format('aisle_by_price:{%s}:%s', store_id, category_id),
  jsonb_agg(id ORDER BY cents, id::text COLLATE "C") FILTER (WHERE is_active)
FROM store_prices JOIN products ON id = product_id GROUP BY store_id, category_id;
SELECT format('aisle_by_name:{%s}:%s', store_id, category_id),
  jsonb_agg(id ORDER BY name COLLATE "C", id::text COLLATE "C") FILTER (WHERE is_active)
FROM store_prices JOIN products ON id = product_id GROUP BY store_id, category_id;
SELECT format('aisle_in_stock:{%s}:%s', store_id, category_id),
  jsonb_agg(jsonb_build_object('id', id, 'name', name, 'cents', cents, 'quantity', quantity)
    ORDER BY cents, id::text COLLATE "C") FILTER (WHERE is_active AND quantity > 0)
FROM store_prices JOIN inventory USING (store_id, product_id) JOIN products ON id = product_id
GROUP BY store_id, category_id;
