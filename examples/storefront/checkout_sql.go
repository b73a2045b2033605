package main

import (
	"cmp"
	"context"

	"github.com/jackc/pgx/v5/pgxpool"

	"github.com/betterfield/freshpath"
)

// insertOrderSQL inserts nothing unless the price is the displayed one. FOR SHARE waits for a price
// change in progress, and delays a later one until the order has committed.
const insertOrderSQL = `INSERT INTO storefront.orders (store_id, shopper, id, sku, quantity, cents, status)
	SELECT store_id, $2, $3, sku, $5, cents, $7 FROM storefront.products WHERE store_id = $1 AND sku = $4 AND cents = $6::bigint FOR SHARE
	ON CONFLICT DO NOTHING`

// outcomeSQL runs after the commit, so its floor covers the order, or else the new price. It fails while no
// connector confirms a floor. The order then stands, and the shopper's next submission of the form finds it.
const outcomeSQL = `SELECT freshpath.get_floor(), EXISTS (SELECT FROM storefront.orders WHERE (store_id, shopper, id) = ($1, $2, $3))`

// sqlCheckout is the checkout on PostgreSQL.
type sqlCheckout struct{ pool *pgxpool.Pool }

func (c sqlCheckout) insertOrder(ctx context.Context, session *freshpath.Session, o *order) error {
	if _, err := c.pool.Exec(ctx, insertOrderSQL, storeID, o.Shopper, o.ID, o.SKU, o.Quantity, o.Cents, o.Status); err != nil {
		return err
	}
	var floor uint64
	var isPlaced bool
	if err := c.pool.QueryRow(ctx, outcomeSQL, storeID, o.Shopper, o.ID).Scan(&floor, &isPlaced); err != nil {
		return err
	}
	if !isPlaced {
		return cmp.Or(session.RaiseFloor("prices", floor), errPriceChanged)
	}
	return session.RaiseFloor("order_status", floor)
}
