package main

import (
	"context"
	"crypto/rand"
	_ "embed"
	"encoding/json"
	"errors"
	"fmt"
	"html/template"
	"log"
	"net/http"
	"regexp"
	"slices"
	"strconv"

	"github.com/betterfield/freshpath"
)

const (
	storeID     = "s1"
	maxQuantity = 99
)

var (
	skus = []string{"apples", "bread", "coffee"}

	errPriceChanged = errors.New("the price has changed")
	// validID matches what rand.Text returns, and nothing that could alter a key.
	validID = regexp.MustCompile(`^[A-Z2-7]{26}$`)

	//go:embed pages.html
	pagesText string
	pages     = template.Must(template.New("").Funcs(template.FuncMap{"formatPrice": formatPrice}).Parse(pagesText))
)

// order is one checkout. Cents and PriceVersion are what the shopper saw.
type order struct {
	Shopper, ID  string `json:"-"`
	PriceVersion uint64 `json:"-"`

	SKU      string `json:"sku"`
	Quantity int    `json:"quantity"`
	Cents    int    `json:"cents"`
	Status   string `json:"status"`
}

func (o *order) formatKey() string { return fmt.Sprintf("order:{%s}:%s:%s", storeID, o.Shopper, o.ID) }

func formatProductKey(table, sku string) string {
	return fmt.Sprintf("%s:{%s}:%s", table, storeID, sku)
}

func formatPrice(cents int) string { return fmt.Sprintf("$%d.%02d", cents/100, cents%100) }

// card is a row of the view that joins a price with its stock.
type card struct {
	Price        struct{ Cents int }
	PriceVersion uint64 `json:"price_version"`
	Stock        *struct{ Quantity int }

	SKU, OrderID string `json:"-"`
}

type shop struct {
	client *freshpath.Client
	// placeOrder returns errPriceChanged unless the displayed price is current. Either way, the session's
	// later reads reflect the outcome. Placing the same order again has no effect.
	placeOrder func(context.Context, *freshpath.Session, *order) error
}

// visit is one request of a shopper.
type visit struct {
	*shop
	response http.ResponseWriter
	request  *http.Request
	session  *freshpath.Session
	shopper  string
}

func (s *shop) newHandler() http.Handler {
	routes := http.NewServeMux()
	for pattern, serve := range map[string]func(*visit) error{
		"GET /{$}":                func(v *visit) error { return v.showProducts(http.StatusOK, "") },
		"POST /checkout":          (*visit).checkOut,
		"GET /orders/{id}":        (*visit).showOrder,
		"GET /orders/{id}/events": (*visit).trackOrder,
	} {
		routes.HandleFunc(pattern, func(response http.ResponseWriter, request *http.Request) {
			v := s.startVisit(response, request)
			if err := serve(v); err != nil {
				log.Printf("%s: %v", pattern, err)
				// No reload could succeed with that floor.
				if hasInvalidFloor(err) {
					v.session.Reset()
				}
				response.Header().Set("Retry-After", "1")
				v.writePage(http.StatusServiceUnavailable, "message", "The shop cannot answer right now. Reloading is safe: it never orders twice.")
			}
		})
	}
	return http.NewCrossOriginProtection().Handler(s.client.WrapHandler(routes, freshpath.CookieOptions{}))
}

func hasInvalidFloor(err error) bool {
	refusal, isRefused := errors.AsType[*freshpath.RefusalError](err)
	return isRefused && refusal.Code == freshpath.RefusalInvalidFloor
}

func (s *shop) startVisit(response http.ResponseWriter, request *http.Request) *visit {
	v := &visit{shop: s, response: response, request: request, session: freshpath.GetSession(request.Context()), shopper: rand.Text()}
	if cookie, err := request.Cookie("shopper"); err == nil && validID.MatchString(cookie.Value) {
		v.shopper = cookie.Value
	}
	return v
}

func (v *visit) writePage(status int, name string, data any) {
	http.SetCookie(v.response, &http.Cookie{Name: "shopper", Value: v.shopper, Path: "/", HttpOnly: true, SameSite: http.SameSiteLaxMode})
	v.response.Header().Set("Content-Type", "text/html; charset=utf-8")
	v.response.Header().Set("Cache-Control", "no-store")
	v.response.WriteHeader(status)
	if err := pages.ExecuteTemplate(v.response, name, data); err != nil {
		log.Printf("write page %s: %v", name, err)
	}
}

func (v *visit) showProducts(status int, notice string) error {
	var keys []string
	for _, sku := range skus {
		keys = append(keys, formatProductKey("card", sku))
	}
	results, err := v.session.GetMany(v.request.Context(), keys)
	if err != nil {
		return err
	}
	var cards []card
	for i, result := range results {
		if result.Err != nil {
			return result.Err
		}
		if result.Found {
			cards = append(cards, card{SKU: skus[i], OrderID: rand.Text()})
			if err := json.Unmarshal(result.Value, &cards[len(cards)-1]); err != nil {
				return fmt.Errorf("key=%s: %w", keys[i], err)
			}
		}
	}
	v.writePage(status, "products", map[string]any{"Notice": notice, "Cards": cards})
	return nil
}

func (v *visit) checkOut() error {
	form := v.request.PostFormValue
	o := &order{Shopper: v.shopper, ID: form("order_id"), SKU: form("sku"), Status: "placed"}
	var quantityErr, centsErr, versionErr error
	o.Quantity, quantityErr = strconv.Atoi(form("quantity"))
	o.Cents, centsErr = strconv.Atoi(form("cents"))
	o.PriceVersion, versionErr = strconv.ParseUint(form("price_version"), 10, 63)
	if errors.Join(quantityErr, centsErr, versionErr) != nil || o.Quantity < 1 || o.Quantity > maxQuantity || !validID.MatchString(o.ID) || !slices.Contains(skus, o.SKU) {
		v.writePage(http.StatusBadRequest, "message", fmt.Sprintf("Choose a product on the shop's page, and a quantity from 1 to %d.", maxQuantity))
		return nil
	}
	switch err := v.placeOrder(v.request.Context(), v.session, o); {
	case errors.Is(err, errPriceChanged):
		return v.showProducts(http.StatusConflict, "The price of "+o.SKU+" has changed. Nothing was ordered.")
	case err != nil:
		return err
	}
	v.response.Header().Set("Location", "/orders/"+o.ID)
	v.writePage(http.StatusSeeOther, "message", "The order is placed.")
	return nil
}

func (v *visit) showOrder() error {
	o := &order{Shopper: v.shopper, ID: v.request.PathValue("id")}
	var result freshpath.Result
	var err error
	if validID.MatchString(o.ID) {
		if result, err = v.session.Get(v.request.Context(), o.formatKey()); err != nil {
			return err
		}
	}
	if !result.Found {
		v.writePage(http.StatusNotFound, "message", "You have no such order.")
	} else if err = json.Unmarshal(result.Value, o); err == nil {
		v.writePage(http.StatusOK, "order", o)
	}
	return err
}
