package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"

	"github.com/betterfield/freshpath"
)

// embeddedCheckout is the checkout on the embedded source: IfVersion guards the displayed price.
type embeddedCheckout struct{ client *freshpath.Client }

// checkAmount requires that the amount is that of the guarded version, if that can be current, because a form can be altered.
func (c embeddedCheckout) checkAmount(ctx context.Context, priceKey string, o *order) error {
	// The form's version must not become a floor of the shopper's session.
	session := c.client.NewSession()
	if err := session.RaiseFloor("prices", o.PriceVersion); err != nil {
		return err
	}
	result, err := session.Get(ctx, priceKey)
	// Version 0 stands for an absent price, which any later delete makes current.
	if o.PriceVersion == 0 || hasInvalidFloor(err) {
		return errPriceChanged
	} else if err != nil {
		return err
	}
	var price struct{ Cents int }
	if result.Version == o.PriceVersion && (json.Unmarshal(result.Value, &price) != nil || price.Cents != o.Cents) {
		return errPriceChanged
	}
	return nil
}

func (c embeddedCheckout) commitOrder(ctx context.Context, session *freshpath.Session, o *order) error {
	priceKey := formatProductKey("price", o.SKU)
	if err := c.checkAmount(ctx, priceKey, o); err != nil {
		return err
	}
	value, err := json.Marshal(o)
	if err != nil {
		return err
	}
	_, err = session.Commit(ctx, freshpath.IfVersion(priceKey, o.PriceVersion), freshpath.IfVersion(o.formatKey(), 0), freshpath.Set(o.formatKey(), value))
	failed, isConflict := errors.AsType[*freshpath.ConflictError](err)
	switch {
	case !isConflict:
		return err
	case slices.ContainsFunc(failed.Conflicts, func(conflict freshpath.Conflict) bool { return conflict.Key == o.formatKey() }):
		// An earlier submission of the same form has placed the order.
		return nil
	default:
		return errPriceChanged
	}
}

// seedProducts writes the products that have no price yet.
func seedProducts(ctx context.Context, session *freshpath.Session) error {
	for i, sku := range skus {
		priceKey := formatProductKey("price", sku)
		_, err := session.Commit(ctx, freshpath.IfVersion(priceKey, 0), freshpath.Set(priceKey, fmt.Appendf(nil, `{"cents":%d}`, 199+150*i)),
			freshpath.Set(formatProductKey("stock", sku), []byte(`{"aisle":1,"quantity":40}`)))
		if err != nil && !errors.Is(err, freshpath.ErrConflict) {
			return fmt.Errorf("write the product %s: %w", sku, err)
		}
	}
	return nil
}
