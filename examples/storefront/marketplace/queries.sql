-- The SQL that the views of config.yaml replace. A cursor is the sort columns of the previous page's last row, or NULLs.

-- An aisle page by list price. Parameters: store_id, category_id, cursor cents, cursor product_id, page size.
PREPARE list_aisle_by_price (int, int, int, bigint, int) AS
SELECT price.product_id, product.name, product.brand, price.cents
FROM shop.store_prices price JOIN shop.products product ON product.id = price.product_id
WHERE price.store_id = $1 AND product.category_id = $2 AND product.is_active
  AND ($3 IS NULL OR (price.cents, price.product_id) > ($3, $4))
ORDER BY price.cents, price.product_id
LIMIT $5;

-- An aisle page by name, in the column's collation, en-x-icu. Parameters: store_id, category_id, cursor name, cursor product_id, page size.
PREPARE list_aisle_by_name (int, int, text, bigint, int) AS
SELECT price.product_id, product.name, product.brand, price.cents
FROM shop.store_prices price JOIN shop.products product ON product.id = price.product_id
WHERE price.store_id = $1 AND product.category_id = $2 AND product.is_active
  AND ($3 IS NULL OR (product.name, price.product_id) > ($3, $4))
ORDER BY product.name, price.product_id
LIMIT $5;

-- A shopper's orders, newest first. Parameters: shopper_id, cursor placed_at, cursor id, page size.
PREPARE list_shopper_orders (bigint, timestamptz, bigint, int) AS
SELECT id, store_id, status, total_cents, placed_at
FROM shop.orders
WHERE shopper_id = $1 AND ($2 IS NULL OR (placed_at, id) < ($2, $3))
ORDER BY placed_at DESC, id DESC
LIMIT $4;

-- An order's items. Parameter: order_id.
PREPARE list_order_items (bigint) AS
SELECT order_id, line_number, product_id, quantity, unit_cents FROM shop.order_items WHERE order_id = $1 ORDER BY line_number;
