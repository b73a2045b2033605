CREATE SCHEMA storefront;

CREATE TABLE storefront.products (
  store_id text,
  sku      text,
  cents    integer NOT NULL,
  quantity integer NOT NULL,
  PRIMARY KEY (store_id, sku)
);

CREATE TABLE storefront.orders (
  store_id text,
  shopper  text,
  id       text,
  sku      text NOT NULL,
  quantity integer NOT NULL,
  cents    integer NOT NULL,
  status   text NOT NULL,
  PRIMARY KEY (store_id, shopper, id)
);

INSERT INTO storefront.products VALUES ('s1', 'apples', 199, 40), ('s1', 'bread', 349, 40), ('s1', 'coffee', 499, 40);
